package dev.baton.jobs.rule;

import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a rule that workers compute. A rule keeps its counts while this stays equal.
 *
 * @param goodFilters an SLO's condition on the selected events
 * @param calculations a trigger's aggregates of the selected events; empty if their count suffices
 * @param breakdowns the fields by which those are grouped
 */
public record Measurement(
    Selection selection,
    @Nullable List<Filter> goodFilters,
    List<Calculation> calculations,
    List<String> breakdowns) {
  private static final int MAX_SKETCH_BYTES = 16 << 10;
  private static final int MAX_GROUPS_BYTES = 48 << 10;
  private static final int MAX_SKETCH_GROUPS_BYTES = 144 << 10;

  /** The events that a rule counts. */
  public record Selection(String dataset, List<Filter> filters, FilterCombination combination) {}

  /** Returns whether a subtotal takes kilobytes, as opposed to a few numbers. */
  public boolean hasSketch() {
    return estimateSketchBytes() > 0;
  }

  /**
   * Returns the largest encoded size of a subtotal's sketches or groups, or 0 if it has neither.
   */
  public int estimateSketchBytes() {
    int sketchBytes = 0;
    for (Calculation calculation : calculations) {
      if (calculation.op() == CalculationOperator.COUNT_DISTINCT
          || calculation.op().permille() > 0) {
        sketchBytes += MAX_SKETCH_BYTES;
      }
    }
    if (breakdowns.isEmpty()) {
      return sketchBytes;
    }
    return sketchBytes == 0 ? MAX_GROUPS_BYTES : MAX_SKETCH_GROUPS_BYTES;
  }

  public Stream<Filter> streamFilters() {
    return Stream.concat(
            Stream.of(selection.filters(), goodFilters == null ? List.<Filter>of() : goodFilters),
            calculations.stream().map(Calculation::listFilters))
        .flatMap(List::stream);
  }

  /** Returns an equivalent measurement; see {@link Filter#normalizeNumbers}. */
  public Measurement normalizeNumbers() {
    return new Measurement(
        new Selection(
            selection.dataset(), normalizeFilters(selection.filters()), selection.combination()),
        goodFilters == null ? null : normalizeFilters(goodFilters),
        calculations.stream()
            .map(calculation ->
                new Calculation(
                    calculation.op(),
                    calculation.column(),
                    calculation.name(),
                    normalizeFilters(calculation.listFilters()),
                    calculation.filterCombination()))
            .toList(),
        breakdowns);
  }

  /** Returns every field that it reads. */
  public List<String> listColumns() {
    List<String> columns = new ArrayList<>(breakdowns);
    streamFilters().map(Filter::column).forEach(columns::add);
    calculations.stream().map(Calculation::column).filter(Objects::nonNull).forEach(columns::add);
    return columns;
  }

  private static List<Filter> normalizeFilters(List<Filter> filters) {
    return filters.stream().map(Filter::normalizeNumbers).toList();
  }
}
