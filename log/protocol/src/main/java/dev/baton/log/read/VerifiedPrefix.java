package dev.baton.log.read;

import dev.baton.log.Batch;
import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.log.LogMismatchException;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordState;
import dev.baton.log.segment.SegmentId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The prefix that a reader has read. It recomputes sequence and checksum from the batches, and
 * throws {@link LogMismatchException} at the first record or recorded end that disagrees.
 */
final class VerifiedPrefix {
  private final int partition;
  private final List<LoggedBatch> batches = new ArrayList<>();
  private final List<EpochBoundary> boundaries = new ArrayList<>();
  private Checkpoint checkpoint;

  /** Ahead of the checkpoint after records that verify nothing: headers and an unfinished batch. */
  private long nextOffset;

  private @Nullable ByteBuffer unfinishedPayload;
  private @Nullable SequenceRange gap;

  VerifiedPrefix(int partition, Checkpoint from) {
    this.partition = partition;
    moveTo(from);
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  int epoch() {
    return checkpoint.position().epoch();
  }

  long nextOffset() {
    return nextOffset;
  }

  boolean hasUnfinishedBatch() {
    return unfinishedPayload != null;
  }

  /** Returns what was read since the previous call. */
  ReadResult takeResult(long freshAsOfMs) {
    ReadResult result =
        new ReadResult(List.copyOf(batches), List.copyOf(boundaries), checkpoint, freshAsOfMs, gap);
    gap = null;
    batches.clear();
    boundaries.clear();
    return result;
  }

  void applyRecord(SegmentId segment, long offset, LogRecord record) {
    Position end = new Position(epoch(), offset + 1);
    switch (record) {
      case LogRecord.Header header -> {
        if (!header.id().equals(segment)) {
          throw createMismatchException("segment " + segment + " has the header of " + header.id());
        }
        nextOffset = end.offset();
      }
      case LogRecord.Group group -> applyBatches(offset, group.batches(), group.stamp());
      case LogRecord.Fragment fragment -> applyFragment(offset, fragment);
      case LogRecord.Copy _ ->
          throw createMismatchException("segment " + segment + " is the copy of another segment");
      case LogRecord.Marker marker -> {
        nextOffset = end.offset();
        crossBoundary(marker.stamp().toCheckpoint(end), marker.successor().id().epoch());
      }
    }
  }

  /** Leaves an epoch that was read to its {@code end}. An unfinished batch does not count. */
  void crossBoundary(Checkpoint end, int nextEpoch) {
    verifyCheckpoint(
        new Checkpoint(
            new Position(epoch(), nextOffset), checkpoint.sequence(), checkpoint.checksum()),
        end);
    boundaries.add(new EpochBoundary(epoch(), checkpoint.sequence(), checkpoint.checksum()));
    moveTo(
        new Checkpoint(new Position(nextEpoch, 0), checkpoint.sequence(), checkpoint.checksum()));
  }

  /** Continues from {@code target} in the same epoch, and reports the events before it as a gap. */
  void skipTo(Checkpoint target) {
    if (target.sequence() > checkpoint.sequence()) {
      gap = new SequenceRange(checkpoint.sequence(), target.sequence());
    } else if (target.sequence() < checkpoint.sequence()
        || target.position().compareTo(checkpoint.position()) < 0) {
      throw createMismatchException("its epoch was abandoned at the earlier " + target);
    }
    moveTo(target);
  }

  /** Checks the prefix against a writer's, and skips ahead to it if no batch lies between them. */
  void alignWith(Checkpoint confirmed) {
    if (confirmed.position().equals(checkpoint.position())) {
      verifyCheckpoint(checkpoint, confirmed);
    } else if (confirmed.position().epoch() == epoch()
        && confirmed.position().offset() >= nextOffset
        && confirmed.sequence() == checkpoint.sequence()
        && confirmed.checksum() == checkpoint.checksum()) {
      moveTo(confirmed);
    }
  }

  LogMismatchException createMismatchException(String reason) {
    return new LogMismatchException(
        "partition %d does not continue position %s, sequence %d: %s"
            .formatted(partition, checkpoint.position(), checkpoint.sequence(), reason));
  }

  private void applyBatches(long offset, List<Batch> added, RecordState stamp) {
    Position position = new Position(epoch(), offset);
    Checkpoint computed =
        new Checkpoint(
            new Position(epoch(), offset + 1), checkpoint.sequence(), checkpoint.checksum());
    for (Batch batch : added) {
      batches.add(new LoggedBatch(position, computed.sequence(), stamp.wallClockMs(), batch));
      computed = computed.withBatch(position, batch);
    }
    verifyCheckpoint(computed, stamp.toCheckpoint(computed.position()));
    moveTo(computed);
  }

  private void applyFragment(long offset, LogRecord.Fragment fragment) {
    if (unfinishedPayload == null) {
      unfinishedPayload = ByteBuffer.allocate(fragment.payloadLength());
    }
    if (unfinishedPayload.position() != fragment.payloadOffset()) {
      throw createMismatchException(
          "record " + offset + " continues a batch whose start was not read");
    }
    Batch part = fragment.part();
    unfinishedPayload.put(part.payload());
    nextOffset = offset + 1;
    if (fragment.isLast()) {
      applyBatches(offset, List.of(part.withPayload(unfinishedPayload.array())), fragment.stamp());
    }
  }

  private void verifyCheckpoint(Checkpoint computed, Checkpoint logged) {
    if (!computed.equals(logged)) {
      throw createMismatchException(
          "this is a different log; it has " + logged + " where the reader has " + computed);
    }
  }

  private void moveTo(Checkpoint next) {
    checkpoint = next;
    nextOffset = next.position().offset();
    unfinishedPayload = null;
  }
}
