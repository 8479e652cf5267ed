package dev.baton.jobs.rule;

import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a rule that workers compute. A rule keeps its counts while this stays equal.
 *
 * @param goodFilters an SLO's condition on the selected events
 * @param calculation a trigger's aggregate of the selected events, unless their count suffices
 */
public record Measurement(
    Selection selection, @Nullable List<Filter> goodFilters, @Nullable Calculation calculation) {
  /** The events that a rule counts. */
  public record Selection(String dataset, List<Filter> filters, FilterCombination combination) {}

  /** Returns whether a tally takes kilobytes, as opposed to a few numbers. */
  public boolean hasSketch() {
    return calculation != null
        && (calculation.op() == CalculationOperator.COUNT_DISTINCT
            || calculation.op().permille() > 0);
  }

  /** Returns the largest encoded size of a tally's sketch, or 0 if it has none. */
  public int estimateSketchBytes() {
    return hasSketch() ? 16 << 10 : 0;
  }

  /** Returns about the nanoseconds for one event that passes every filter. */
  long estimateRowCost() {
    long filterCost =
        streamFilters().mapToLong(filter -> filter.op().isComparison() ? 2 : 32).sum();
    return filterCost + (hasSketch() ? 32 : calculation == null ? 1 : 4);
  }

  public Stream<Filter> streamFilters() {
    return Stream.concat(
        selection.filters().stream(), goodFilters == null ? Stream.empty() : goodFilters.stream());
  }
}
