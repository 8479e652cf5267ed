package dev.baton.controller.abandon;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.controller.cluster.Messages;
import dev.baton.log.LogMismatchException;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStores;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether log clusters can still serve segments. Stateless and non-blocking.
 *
 * @param isClusterHealthy whether the surveyed cluster passes every check, so that a timeout proves
 *     no loss
 */
record SegmentProbe(SegmentStores stores, boolean isClusterHealthy) {
  private static final long TIMEOUT_MS = 5_000;

  /**
   * Completes with the segment's last record, or with nothing if that is unreadable. Fences a
   * segment without an end.
   */
  CompletableFuture<Optional<SegmentRecord>> readLastRecord(Segment segment) {
    // The first call may only find out that a connection is broken.
    return attemptRead(segment)
        .exceptionallyCompose(_ -> attemptRead(segment))
        .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .handle((record, failure) -> {
          if (failure != null
              && isClusterHealthy
              && !(Futures.unwrapCause(failure) instanceof LogMismatchException)) {
            throw new UnavailableException(
                "the log cluster is healthy, but segment %s could not be read: %s"
                    .formatted(segment.id(), Messages.describeFailure(failure)));
          }
          return Optional.ofNullable(record);
        });
  }

  private CompletableFuture<SegmentRecord> attemptRead(Segment segment) {
    CompletableFuture<Long> end =
        segment.end() == null
            ? fenceSegment(segment.logCluster(), segment.id())
            : CompletableFuture.completedFuture(segment.end().position().offset());
    return end.thenCompose(offset ->
            stores.useReader(
                segment.logCluster(),
                segment.id(),
                reader -> reader.readRecords(offset - 1, offset, 1)))
        .thenApply(List::getLast);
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
