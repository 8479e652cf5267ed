package dev.baton.query.spec;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Calculation;
import java.util.List;

/**
 * What a query aggregates.
 *
 * @param granularitySeconds the width of a time bucket, or 0 for no series
 * @param usageMode whether to ignore sample rates
 */
public record Grouping(
    List<Calculation> calculations,
    List<String> breakdowns,
    long granularitySeconds,
    boolean usageMode) {
  public Grouping {
    for (Calculation calculation : calculations) {
      if (breakdowns.contains(calculation.toString())) {
        throw new InvalidInputException(
            "breakdowns: \"" + calculation + "\" has the same result key as a calculation");
      }
    }
  }
}
