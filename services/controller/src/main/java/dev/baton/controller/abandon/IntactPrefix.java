package dev.baton.controller.abandon;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive records that are left of a lost writer whose segment cannot be fenced. Readers
 * get them before the gap. The writer may have acked later ones, so there always is a gap.
 *
 * @param successorStart present if they are in the pending successor, and then their start
 */
record IntactPrefix(@Nullable Checkpoint successorStart, Checkpoint end) {
  /** Completes with nothing if no record is left. Changes no record. */
  static CompletableFuture<Optional<IntactPrefix>> findPrefix(
      SegmentProbe probe, PartitionDamage damage, boolean hasQuorum) {
    Segment segment = damage.route().currentSegment();
    Segment pending = damage.route().pendingSegment().orElse(null);
    if (!damage.isCurrentSegmentLost() || !damage.isWriterLost()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (pending != null && !pending.logCluster().equals(segment.logCluster())) {
      return findInSuccessor(probe, pending);
    }
    if (!hasQuorum || pending != null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return probe
        .stores()
        .getStore(segment.logCluster())
        .thenCompose(store -> store.findIntactEnd(segment.id()))
        .thenCompose(offset ->
            offset == 0
                ? CompletableFuture.completedFuture(Optional.empty())
                : probe
                    .readRecord(segment, offset - 1)
                    .thenApply(last ->
                        decodeEnd(segment.id(), last).map(end -> new IntactPrefix(null, end))));
  }

  /**
   * Ends the stored segment after the prefix that the route records, if any, so that its servers
   * can repair it. Before the route has the gap, that would permit a takeover without one.
   */
  static CompletableFuture<Void> endSegment(SegmentStore store, Segment segment) {
    return segment
        .findLostSuffix()
        .filter(range -> range.end().position().offset() == SegmentState.Abandoned.UNKNOWN_OFFSET)
        .map(range -> store.forceEnd(segment.id(), range.firstOffset()))
        .orElseGet(CompletableFuture::allOf);
  }

  /** The writer continues there once its marker is confirmed, before the route shows that. */
  private static CompletableFuture<Optional<IntactPrefix>> findInSuccessor(
      SegmentProbe probe, Segment pending) {
    return probe
        .readLastRecord(pending)
        .thenCompose(last ->
            last.flatMap(record -> decodeEnd(pending.id(), record))
                .map(end ->
                    findFirstStamp(probe, pending, 0, end.position().offset())
                        .thenApply(first -> first.map(start -> new IntactPrefix(start, end))))
                .orElse(CompletableFuture.completedFuture(Optional.empty())));
  }

  /** The checksum at the start was in the lost marker, so readers begin after this record. */
  private static CompletableFuture<Optional<Checkpoint>> findFirstStamp(
      SegmentProbe probe, Segment segment, long fromOffset, long endOffset) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return probe
        .stores()
        .useReader(
            segment.logCluster(),
            segment.id(),
            reader -> reader.readRecords(fromOffset, endOffset, 1))
        .thenApply(List::getFirst)
        .thenCompose(record -> {
          Optional<Checkpoint> start = RecordCodec.decodePrefix(segment.id(), record);
          return start.isPresent()
              ? CompletableFuture.completedFuture(start)
              : findFirstStamp(probe, segment, record.offset() + 1, endOffset);
        });
  }

  private static Optional<Checkpoint> decodeEnd(SegmentId id, SegmentRecord last) {
    return RecordCodec.decodeRecord(id, last) instanceof LogRecord.Stamped record
        ? Optional.of(record.stamp().toCheckpoint(new Position(id.epoch(), last.offset() + 1)))
        : Optional.empty();
  }
}
