package dev.baton.query.collector;

import dev.baton.block.Block;
import dev.baton.query.grouping.GroupTable;
import dev.baton.query.grouping.ResultWriter;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.Coverage;
import dev.baton.query.spec.Ranking;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.RowSelection;
import java.util.List;

/**
 * Groups and aggregates the matching events in one pass. If the query keeps only the greatest
 * counts or sums of many groups, it stops as soon as its state is large, and asks for two passes
 * instead; its partial result is then empty.
 */
final class AggregationCollector implements Collector {
  private static final long MAX_SINGLE_PASS_BYTES = 2 << 20;
  private static final int ROWS_PER_SIZE_CHECK = 8192;

  private final ScopeFilter scope;
  private final ShardOperation.Aggregation aggregation;
  private final GroupTable table;
  private boolean needsTwoPasses;
  private int uncheckedRowCount;

  AggregationCollector(ScopeFilter scope, ShardOperation.Aggregation aggregation) {
    this.scope = scope;
    this.aggregation = aggregation;
    this.table = new GroupTable(aggregation.grouping());
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    if (uncheckedRowCount >= ROWS_PER_SIZE_CHECK) {
      uncheckedRowCount = 0;
      Ranking ranking = aggregation.ranking();
      needsTwoPasses =
          !aggregation.isSinglePass()
              && ranking.hasAdditiveOrder()
              && table.groupCount() > 2 * ranking.limit()
              && table.estimateBytes() > MAX_SINGLE_PASS_BYTES;
    }
    if (!needsTwoPasses) {
      Block block = stored.openBlock();
      scope.selectRows(block, rows);
      table.addRows(block, rows);
      uncheckedRowCount += rows.size();
    }
    return !needsTwoPasses;
  }

  @Override
  public byte[] encodePartial() {
    return needsTwoPasses ? new byte[0] : table.toBytes();
  }

  @Override
  public void mergePartial(byte[] partial) {
    needsTwoPasses |= partial.length == 0;
    if (!needsTwoPasses) {
      table.mergeBytes(partial);
    }
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return needsTwoPasses
        ? new PassResult.NextPass(new ShardOperation.GroupCounting(aggregation))
        : new PassResult.Answer(
            coverage, new ResultWriter(table, aggregation.ranking())::writeResults);
  }

  @Override
  public long estimateBytes() {
    return table.estimateBytes();
  }
}
