package dev.baton.jobs.api;

import dev.baton.metadata.registry.Environment;
import dev.baton.scan.Calculation;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import java.util.List;

/** Looks for negative values in an environment's recent events. Blocking. */
@FunctionalInterface
public interface SignChecker {
  /**
   * Returns whether one of {@code sums} has a negative operand in the last {@code rangeSeconds}.
   */
  boolean hasNegativeValues(
      Environment environment,
      String dataset,
      List<Filter> filters,
      FilterCombination combination,
      List<Calculation> sums,
      int rangeSeconds);
}
