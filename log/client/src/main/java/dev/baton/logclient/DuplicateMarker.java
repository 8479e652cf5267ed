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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Marks the resends of lost batches that this process's jobs or consumer have already processed. If
 * no replica had read such a batch, an abandonment removes its ID, and the log stores its resend.
 * Thread-safe.
 */
final class DuplicateMarker {
  /**
   * Only the batches that no replica has read count, so this fits the heap that a {@link
   * MemoryPlan} leaves unassigned.
   */
  private static final long MAX_BYTES = MemoryPool.READ_BATCH_IDS.limitBytes() / 8;

  /**
   * What a partition keeps until {@code expiryMs}: where each batch was read before its latest gap.
   */
  private record ReadIds(Map<BatchId, Long> endSequences, long expiryMs) {}

  private final ReadBatchIds batchIds = new ReadBatchIds(MAX_BYTES);
  private final Map<Integer, ReadIds> idsBeforeGaps = new HashMap<>();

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
    batchIds.recordRead(partition, result, nowMs);
    if (result.gap() != null) {
      recordGap(partition, result.gap(), nowMs);
    }
    ReadIds read = idsBeforeGaps.get(partition);
    if (read == null || nowMs > read.expiryMs()) {
      idsBeforeGaps.remove(partition);
      return result;
    }
    return new ReadResult(
        result.batches().stream()
            .map(logged -> isDuplicate(partition, read, logged) ? logged.markDuplicate() : logged)
            .toList(),
        result.boundaries(),
        result.checkpoint(),
        result.freshAsOfMs(),
        result.gap());
  }

  private boolean isDuplicate(int partition, ReadIds read, LoggedBatch logged) {
    Long endSequence = read.endSequences().get(logged.batch().id());
    return endSequence != null
        && endSequence <= logged.firstSequence()
        && gaps.getOrDefault(partition, Set.of()).stream()
            .noneMatch(
                gap -> gap.firstSequence() < endSequence && endSequence <= gap.endSequence());
  }

  private void recordGap(int partition, SequenceRange gap, long nowMs) {
    gaps.computeIfAbsent(partition, _ -> new HashSet<>()).add(gap);
    Map<BatchId, Long> endSequences = new HashMap<>();
    for (IdRun run :
        batchIds.copyRuns(new AbandonMethods.IdRequest(partition, 0), Integer.MAX_VALUE)) {
      for (int offset = 0; offset < run.idCount(); offset++) {
        endSequences.put(
            new BatchId(run.words()[2 * offset], run.words()[2 * offset + 1]),
            run.getEndSequence(offset));
      }
    }
    idsBeforeGaps.put(
        partition, new ReadIds(endSequences, nowMs + WriterLimits.DEFAULT.deduplicationWindowMs()));
  }
}
