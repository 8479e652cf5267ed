package dev.baton.replica.lifecycle;

import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.ReadResult;
import dev.baton.replica.file.LogBlock;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable view of the batches that a replica holds in memory. Successive views share one
 * array, so only the latest may be extended.
 *
 * @param firstSequence the view has all events from here to {@code checkpoint}
 * @param blocks the first {@code blockCount} elements belong to this view
 */
record UnflushedBatches(
    long firstSequence,
    LogBlock[] blocks,
    int blockCount,
    long heapBytes,
    Checkpoint checkpoint,
    long freshAsOfMs) {
  static UnflushedBatches startAt(Checkpoint checkpoint) {
    return new UnflushedBatches(
        checkpoint.sequence(), new LogBlock[0], 0, 0, checkpoint, ReadResult.NEVER_FRESH);
  }

  List<LogBlock> listBlocks() {
    return Arrays.asList(blocks).subList(0, blockCount);
  }

  /** Returns whether the reader has reached the end of the log at least once. */
  boolean hasCaughtUp() {
    return freshAsOfMs != ReadResult.NEVER_FRESH;
  }

  UnflushedBatches appendResult(ReadResult result) {
    int capacity = blockCount + result.batches().size();
    LogBlock[] extended = capacity <= blocks.length ? blocks : Arrays.copyOf(blocks, capacity * 2);
    int count = blockCount;
    long bytes = heapBytes;
    for (LoggedBatch batch : result.batches()) {
      if (batch.batch().eventCount() > 0) {
        extended[count] = new LogBlock(batch);
        bytes += extended[count++].heapBytes();
      }
    }
    return new UnflushedBatches(
        firstSequence, extended, count, bytes, result.checkpoint(), result.freshAsOfMs());
  }

  /** Returns this view without the batches of {@code flushed}, which is an earlier view. */
  UnflushedBatches removePrefix(UnflushedBatches flushed) {
    return new UnflushedBatches(
        flushed.checkpoint.sequence(),
        Arrays.copyOfRange(blocks, flushed.blockCount, blockCount),
        blockCount - flushed.blockCount,
        heapBytes - flushed.heapBytes,
        checkpoint,
        freshAsOfMs);
  }
}
