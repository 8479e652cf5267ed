package dev.baton.controller.abandon;

import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStores;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds out whether log clusters can still serve segments. Stateless and non-blocking. */
record SegmentProbe(SegmentStores stores) {
  private static final long TIMEOUT_MS = 5_000;

  /**
   * Completes with the segment's last record, or with nothing if that is unreadable. Fences a
   * segment without an end.
   */
  CompletableFuture<Optional<SegmentRecord>> readLastRecord(Segment segment) {
    CompletableFuture<Long> end =
        segment.end() == null
            ? fenceSegment(segment.logCluster(), segment.id())
            : CompletableFuture.completedFuture(segment.end().position().offset());
    return limitDuration(
        end.thenCompose(offset ->
                stores.useReader(
                    segment.logCluster(),
                    segment.id(),
                    reader -> reader.readRecords(offset - 1, offset, 1)))
            .thenApply(List::getLast));
  }

  /** Completes with nothing if {@code call} fails or takes too long. */
  static <T> CompletableFuture<Optional<T>> limitDuration(CompletableFuture<T> call) {
    return call.thenApply(Optional::ofNullable)
        .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<Long> fenceSegment(String logCluster, SegmentId id) {
    return stores.getStore(logCluster).thenCompose(store -> store.fenceSegment(id));
  }
}
