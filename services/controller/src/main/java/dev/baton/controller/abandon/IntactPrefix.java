package dev.baton.controller.abandon;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.LostRange;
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
 * @param predecessorEnd present if the segment before that successor has intact records too, and
 *     then their end
 */
record IntactPrefix(
    @Nullable Checkpoint successorStart, Checkpoint end, @Nullable Checkpoint predecessorEnd) {
  /** Completes with nothing if no record is left. Changes no record. */
  static CompletableFuture<Optional<IntactPrefix>> findPrefix(
      SegmentProbe probe, PartitionDamage damage, boolean hasQuorum) {
    Segment segment = damage.route().currentSegment();
    if (!damage.isCurrentSegmentLost() || !damage.isWriterLost()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Checkpoint>> ownEnd =
        hasQuorum
            ? findIntactEnd(probe, segment)
            : CompletableFuture.completedFuture(Optional.empty());
    return damage
        .route()
        .pendingSegment()
        .filter(pending -> hasQuorum || !pending.logCluster().equals(segment.logCluster()))
        .map(pending ->
            findInSuccessor(probe, pending, pending.logCluster().equals(segment.logCluster())))
        .orElse(CompletableFuture.completedFuture(Optional.empty()))
        .thenCombine(
            ownEnd,
            (inSuccessor, end) ->
                inSuccessor
                    .map(later ->
                        new IntactPrefix(later.successorStart(), later.end(), end.orElse(null)))
                    .or(() -> end.map(own -> new IntactPrefix(null, own, null))));
  }

  /**
   * Returns {@code segment} as the abandonment will end it, if both it and its pending successor
   * keep records.
   */
  Optional<Segment> abandonPredecessor(Segment segment) {
    if (successorStart == null || predecessorEnd == null) {
      return Optional.empty();
    }
    Checkpoint gapEnd =
        new Checkpoint(
            new Position(segment.id().epoch(), SegmentState.Abandoned.UNKNOWN_OFFSET),
            successorStart.sequence(),
            successorStart.checksum());
    LostRange suffix =
        new LostRange(predecessorEnd.position().offset(), predecessorEnd.sequence(), gapEnd);
    return Optional.of(segment.withState(new SegmentState.Abandoned(gapEnd, List.of(suffix))));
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

  private static CompletableFuture<Optional<Checkpoint>> findIntactEnd(
      SegmentProbe probe, Segment segment) {
    return probe
        .stores()
        .getStore(segment.logCluster())
        .thenCompose(store -> store.findIntactEnd(segment.id()))
        .thenCompose(offset -> readEnd(probe, segment, offset));
  }

  /** Leaves out a marker, because the segment ends in a gap. */
  private static CompletableFuture<Optional<Checkpoint>> readEnd(
      SegmentProbe probe, Segment segment, long endOffset) {
    if (endOffset == 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return probe
        .readRecord(segment, endOffset - 1)
        .thenCompose(last ->
            RecordCodec.decodeRecord(segment.id(), last) instanceof LogRecord.Marker
                ? readEnd(probe, segment, endOffset - 1)
                : CompletableFuture.completedFuture(decodeEnd(segment.id(), last)));
  }

  /**
   * The writer continues there once its marker is confirmed, before the route shows that.
   *
   * @param isOnLostCluster whether {@code pending} may have lost records too
   */
  private static CompletableFuture<Optional<IntactPrefix>> findInSuccessor(
      SegmentProbe probe, Segment pending, boolean isOnLostCluster) {
    return probe
        .readLastRecord(pending)
        .thenCompose(last ->
            last.isEmpty() && isOnLostCluster
                ? findIntactEnd(probe, pending)
                : CompletableFuture.completedFuture(
                    last.flatMap(record -> decodeEnd(pending.id(), record))))
        .thenCompose(found ->
            found
                .map(end ->
                    findFirstStamp(probe, pending, 0, end.position().offset())
                        .thenApply(first -> first.map(start -> new IntactPrefix(start, end, null))))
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
