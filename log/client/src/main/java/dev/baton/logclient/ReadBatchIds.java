package dev.baton.logclient;

import dev.baton.log.BatchId;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.format.IdRun;
import dev.baton.log.state.BatchIdList;
import dev.baton.log.write.WriterLimits;
import dev.baton.logclient.protocol.AbandonMethods;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The IDs of the batches that this process has read within a deduplication window. If a writer is
 * lost with its log cluster, they identify resends. Not thread-safe.
 */
final class ReadBatchIds {

  private static final long WINDOW_MS = WriterLimits.DEFAULT.deduplicationWindowMs();

  /** As in log time, an outage does not use up the window. */
  private static final long MAX_TIME_STEP_MS = 2_000;

  private static final class Partition {
    final BatchIdList ids = new BatchIdList(0);
    Position end = new Position(0, 0);
    long lastSequence;
    long elapsedMs;
    long lastReadMs;
  }

  private final long maxIdCount;
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private long idCount;

  ReadBatchIds(long maxBytes) {
    maxIdCount = maxBytes / BatchIdList.BYTES_PER_ID;
  }

  void recordRead(int partitionNumber, ReadResult result, long nowMs) {
    Partition partition = partitions.computeIfAbsent(partitionNumber, _ -> new Partition());
    if (result.checkpoint().position().compareTo(partition.end) <= 0) {
      return;
    }
    partition.end = result.checkpoint().position();
    partition.elapsedMs += Math.clamp(nowMs - partition.lastReadMs, 0, MAX_TIME_STEP_MS);
    partition.lastReadMs = nowMs;
    idCount -= partition.ids.idCount();
    for (LoggedBatch logged : result.batches()) {
      long endSequence = logged.firstSequence() + logged.batch().eventCount();
      if (endSequence > partition.lastSequence) {
        BatchId id = logged.batch().id();
        partition.ids.addId(id.high(), id.low(), endSequence, partition.elapsedMs);
        partition.lastSequence = endSequence;
      }
    }
    partition.ids.expireIds(partition.elapsedMs - WINDOW_MS, _ -> {});
    idCount += partition.ids.idCount();
    while (idCount > maxIdCount) {
      evictChunk(nowMs);
    }
  }

  long getElapsedMs(int partition) {
    return Objects.requireNonNullElseGet(partitions.get(partition), Partition::new).elapsedMs;
  }

  List<IdRun> copyRuns(AbandonMethods.IdRequest request, int maxCopiedCount) {
    BatchIdList ids =
        Objects.requireNonNullElseGet(partitions.get(request.partition()), Partition::new).ids;
    return ids.copyRunsAbove(request.fromSequence(), maxCopiedCount);
  }

  /** Takes from a partition that has not been read for a window, or else from the largest. */
  private void evictChunk(long nowMs) {
    BatchIdList ids =
        Collections.max(
                partitions.values(),
                Comparator.comparing((Partition partition) ->
                        partition.ids.idCount() > 0 && nowMs - partition.lastReadMs > WINDOW_MS)
                    .thenComparingInt(partition -> partition.ids.idCount()))
            .ids;
    idCount -= ids.idCount();
    ids.removeFirstChunk();
    idCount += ids.idCount();
  }
}
