package dev.baton.scan.aggregate;

import dev.baton.scan.Calculation;
import dev.baton.scan.DatasetFilter;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.RowFilter;
import java.util.IdentityHashMap;
import java.util.Objects;

/**
 * Compiles each calculation's filters at their first use, once for all states of a request.
 * Thread-safe.
 */
public final class CalculationFilters {
  /** By identity, because hashing a calculation reads all of its operands. */
  private final IdentityHashMap<Calculation, RowFilter> filters = new IdentityHashMap<>();

  synchronized RowFilter getFilter(Calculation calculation) {
    return filters.computeIfAbsent(
        calculation,
        _ ->
            RowFilter.compile(
                DatasetFilter.of(DatasetFilter.ALL_DATASETS),
                calculation.listFilters(),
                Objects.requireNonNullElse(
                    calculation.filterCombination(), FilterCombination.AND)));
  }
}
