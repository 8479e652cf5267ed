package dev.baton.jobs.rule;

import dev.baton.scan.DatasetFilter;
import dev.baton.scan.RowFilter;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a selection at its first use, so that a change of rules costs the worker's time and not
 * that of the thread that all environments share. Thread-safe.
 */
final class LazyRowFilter {
  private final Measurement.Selection selection;
  private volatile @Nullable RowFilter compiled;

  LazyRowFilter(Measurement.Selection selection) {
    this.selection = selection;
  }

  RowFilter getFilter() {
    RowFilter filter = compiled;
    if (filter == null) {
      filter =
          RowFilter.compile(
              DatasetFilter.of(selection.dataset()), selection.filters(), selection.combination());
      compiled = filter;
    }
    return filter;
  }
}
