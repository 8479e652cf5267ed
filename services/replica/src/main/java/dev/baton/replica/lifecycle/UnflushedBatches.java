package dev.baton.replica.lifecycle;

import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.replica.file.LogBlock;
import dev.baton.replica.file.SequenceSet;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable view of the batches that a replica holds in memory. Successive views share one
 * array, so only the latest may be extended.
 *
 * @param firstSequence the view has all events from here to {@code checkpoint}, except for {@code
 *     gaps}, which the log has skipped
 * @param blocks the first {@code blockCount} elements belong to this view
 */
record UnflushedBatches(
    long firstSequence,
    LogBlock[] blocks,
    int blockCount,
    long heapBytes,
    List<SequenceRange> gaps,
    Checkpoint checkpoint,
    long freshAsOfMs) {
  static UnflushedBatches startAt(Checkpoint checkpoint) {
    return new UnflushedBatches(
        checkpoint.sequence(),
        new LogBlock[0],
        0,
        0,
        List.of(),
        checkpoint,
        ReadResult.NEVER_FRESH);
  }

  List<LogBlock> listBlocks() {
    return Arrays.asList(blocks).subList(0, blockCount);
  }

  /** Returns whether the reader has reached the end of the log at least once. */
  boolean hasCaughtUp() {
    return freshAsOfMs != ReadResult.NEVER_FRESH;
  }

  /**
   * Returns whether the replica has flushed all events of the environment below {@code
   * endSequence}. For a deleted environment, which has no end, later flushes omit its batches.
   */
  boolean hasPassed(int environmentId, long endSequence) {
    return (endSequence == Long.MAX_VALUE || checkpoint.sequence() >= endSequence)
        && listBlocks().stream()
            .noneMatch(block ->
                block.environmentId() == environmentId && block.firstSequence() < endSequence);
  }

  UnflushedBatches appendResult(ReadResult result) {
    int capacity = blockCount + result.batches().size();
    LogBlock[] extended = capacity <= blocks.length ? blocks : Arrays.copyOf(blocks, capacity * 2);
    int count = blockCount;
    long bytes = heapBytes;
    List<SequenceRange> allGaps = gaps;
    long nextSequence = checkpoint.sequence();
    for (LoggedBatch batch : result.batches()) {
      allGaps = addGap(allGaps, nextSequence, batch.firstSequence());
      nextSequence = batch.firstSequence() + batch.batch().eventCount();
      if (batch.batch().eventCount() > 0) {
        extended[count] = new LogBlock(batch);
        bytes += extended[count++].heapBytes();
      }
    }
    return new UnflushedBatches(
        firstSequence,
        extended,
        count,
        bytes,
        addGap(allGaps, nextSequence, result.checkpoint().sequence()),
        result.checkpoint(),
        Math.max(freshAsOfMs, result.freshAsOfMs()));
  }

  private static List<SequenceRange> addGap(
      List<SequenceRange> gaps, long firstSequence, long endSequence) {
    return endSequence <= firstSequence
        ? gaps
        : new SequenceSet(gaps).union(SequenceSet.of(firstSequence, endSequence)).ranges();
  }

  /** Returns this view without the batches of {@code flushed}, which is an earlier view. */
  UnflushedBatches removePrefix(UnflushedBatches flushed) {
    return new UnflushedBatches(
        flushed.checkpoint.sequence(),
        Arrays.copyOfRange(blocks, flushed.blockCount, blockCount),
        blockCount - flushed.blockCount,
        heapBytes - flushed.heapBytes,
        gaps.stream().filter(gap -> gap.endSequence() > flushed.checkpoint.sequence()).toList(),
        checkpoint,
        freshAsOfMs);
  }
}
