package dev.baton.logclient;

import dev.baton.common.EventLoop;
import dev.baton.common.MemoryPlan;
import dev.baton.common.MemoryPool;
import dev.baton.log.BatchId;
import dev.baton.log.LoggedBatch;
import dev.baton.log.PartitionCursor;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.log.format.IdRun;
import dev.baton.log.write.WriterLimits;
import dev.baton.logclient.protocol.AbandonMethods;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Marks the resends of lost batches that this process's jobs or consumer have already processed. If
 * no replica had read such a batch, an abandonment removes its ID, and the log stores its resend,
 * in another partition if the environment's partitions have changed. Thread-safe.
 */
final class DuplicateMarker {
  /**
   * Only the batches that no replica has read count, so this fits the heap that a {@link
   * MemoryPlan} leaves unassigned.
   */
  private static final long MAX_BYTES = MemoryPool.READ_BATCH_IDS.limitBytes() / 8;

  /** Where a batch was read before the latest gap of its partition. */
  private record ReadBatch(int partition, long endSequence, long expiryMs) {}

  private final ReadBatchIds batchIds = new ReadBatchIds(MAX_BYTES);

  /** One copy of each batch counts as the original, so two copies never hide each other. */
  private final Map<BatchId, ReadBatch> batchesBeforeGaps = new HashMap<>();

  private long lastExpiryMs;

  /** By partition. A reader that rewinds gets a gap in place of batches that it had read. */
  private final Map<Integer, Set<SequenceRange>> gaps = new HashMap<>();

  private final EventLoop loop;

  DuplicateMarker(EventLoop loop) {
    this.loop = loop;
  }

  PartitionCursor wrapCursor(int partition, PartitionCursor cursor) {
    return new PartitionCursor() {
      @Override
      public CompletableFuture<ReadResult> readNext() {
        return cursor.readNext().thenApply(result -> markDuplicates(partition, result));
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  private synchronized ReadResult markDuplicates(int partition, ReadResult result) {
    long nowMs = loop.monotonicMs();
    if (nowMs > lastExpiryMs && !batchesBeforeGaps.isEmpty()) {
      batchesBeforeGaps.clear();
    }
    if (result.gap() != null) {
      recordGap(partition, result.gap(), nowMs);
    }
    List<LoggedBatch> marked =
        batchesBeforeGaps.isEmpty()
            ? result.batches()
            : result.batches().stream()
                .map(logged ->
                    isDuplicate(partition, logged, nowMs) ? logged.markDuplicate() : logged)
                .toList();
    batchIds.recordRead(
        partition,
        replaceBatches(result, marked.stream().filter(logged -> !logged.isDuplicate()).toList()),
        nowMs);
    return replaceBatches(result, marked);
  }

  private static ReadResult replaceBatches(ReadResult result, List<LoggedBatch> batches) {
    return new ReadResult(
        batches, result.boundaries(), result.checkpoint(), result.freshAsOfMs(), result.gap());
  }

  private boolean isDuplicate(int partition, LoggedBatch logged, long nowMs) {
    ReadBatch read = batchesBeforeGaps.get(logged.batch().id());
    return read != null
        && nowMs <= read.expiryMs()
        && (read.partition() != partition || read.endSequence() <= logged.firstSequence())
        && !isInGap(read);
  }

  private boolean isInGap(ReadBatch read) {
    return gaps.getOrDefault(read.partition(), Set.of()).stream()
        .anyMatch(gap ->
            gap.firstSequence() < read.endSequence() && read.endSequence() <= gap.endSequence());
  }

  private void recordGap(int partition, SequenceRange gap, long nowMs) {
    gaps.computeIfAbsent(partition, _ -> new HashSet<>()).add(gap);
    batchesBeforeGaps
        .values()
        .removeIf(read -> read.partition() == partition || nowMs > read.expiryMs());
    lastExpiryMs = nowMs + WriterLimits.DEFAULT.deduplicationWindowMs();
    for (IdRun run :
        batchIds.copyRuns(new AbandonMethods.IdRequest(partition, 0), Integer.MAX_VALUE)) {
      for (int offset = 0; offset < run.idCount(); offset++) {
        batchesBeforeGaps.merge(
            new BatchId(run.words()[2 * offset], run.words()[2 * offset + 1]),
            new ReadBatch(partition, run.getEndSequence(offset), lastExpiryMs),
            (known, read) -> known.partition() == partition || isInGap(known) ? read : known);
      }
    }
  }
}
