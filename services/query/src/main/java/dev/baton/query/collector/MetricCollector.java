package dev.baton.query.collector;

import dev.baton.block.Block;
import dev.baton.query.grouping.GroupTable;
import dev.baton.query.grouping.ResultWriter;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.Coverage;
import dev.baton.query.spec.EventScope;
import dev.baton.query.spec.Ranking;
import dev.baton.query.spec.TimeRange;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import dev.baton.scan.aggregate.StateEncoding;
import dev.baton.scan.metric.MetricField;
import dev.baton.scan.metric.SeriesStarts;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Aggregates like {@link AggregationCollector}, and also derives the increases of cumulative
 * metrics and the buckets of histograms. A query takes this pass once another has met such a point.
 */
final class MetricCollector implements Collector {
  /** How long before the time range it looks for each series' previous point. */
  private static final long LOOKBACK_SECONDS = 600;

  private final ScopeFilter scope;
  private final ScopeFilter baselineScope;
  private final ScopeFilter unfilteredScope;
  private final Ranking ranking;
  private final GroupTable table;
  private final SeriesStarts starts;

  /** Only the coordinator has all points of a series. */
  private boolean isMerging;

  MetricCollector(ScopeFilter scope, ShardOperation.Aggregation aggregation, MemoryMeter memory) {
    TimeRange scanRange = extendRange(scope.range());
    this.scope = scope;
    this.ranking = aggregation.ranking();
    this.baselineScope =
        scope.withRange(new TimeRange(scanRange.startSeconds(), scope.range().startSeconds()));
    this.unfilteredScope =
        ScopeFilter.compile(EventScope.matchingAll(aggregation.scope().dataset(), scanRange));
    this.table = new GroupTable(aggregation.grouping(), scope.range(), true, memory);
    this.starts = new SeriesStarts(unfilteredScope.minTimeNs(), memory);
  }

  /** Returns the times that it reads for a query of {@code range}. */
  static TimeRange extendRange(TimeRange range) {
    return new TimeRange(range.startSeconds() - LOOKBACK_SECONDS, range.endSeconds());
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    Block block = stored.openBlock();
    scope.selectRows(block, rows);
    table.addRows(block, rows);
    if (MetricField.mightHavePoints(block)) {
      unfilteredScope.selectRows(block, rows);
      starts.addRows(block, rows);
      if (block.minTimeNs() < scope.minTimeNs()) {
        baselineScope.selectRows(block, rows);
        table.addBaselineRows(block, rows);
      }
    }
    return true;
  }

  @Override
  public boolean runDeferredStep() {
    return isMerging && table.resolveNextSeries(starts);
  }

  @Override
  public void writePartial(OutputStream output) {
    StateEncoding.writeState(output, table::writeState);
    StateEncoding.writeState(output, starts::writeState);
  }

  @Override
  public void mergePartial(ByteBuffer partial) {
    isMerging = true;
    StateEncoding.decodeState(
        partial,
        input -> {
          table.mergeState(input);
          starts.mergeState(input);
        });
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return new PassResult.Answer(coverage, new ResultWriter(table, ranking)::writeResults);
  }
}
