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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The consecutive records that the servers still have of a current segment that cannot be fenced.
 * Readers get them before the gap. Its lost writer may have acked later ones, so there always is a
 * gap.
 */
final class IntactPrefix {
  private IntactPrefix() {}

  /** Completes with the end of those records, or with nothing. Changes no record. */
  static CompletableFuture<Optional<Checkpoint>> findEnd(
      SegmentProbe probe, PartitionDamage damage) {
    Segment segment = damage.route().currentSegment();
    // The successor replays the batch IDs, which may take earlier segments.
    if (!damage.lostIds().equals(Set.of(segment.id()))
        || !damage.isWriterLost()
        || damage.route().pendingSegment().isPresent()) {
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
                    .thenApply(last -> decodeEnd(segment.id(), last)));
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

  private static Optional<Checkpoint> decodeEnd(SegmentId id, SegmentRecord last) {
    return RecordCodec.decodeRecord(id, last) instanceof LogRecord.Stamped record
        ? Optional.of(record.stamp().toCheckpoint(new Position(id.epoch(), last.offset() + 1)))
        : Optional.empty();
  }
}
