package dev.baton.controller.abandon;

import dev.baton.common.Futures;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.controller.cluster.Messages;
import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStores;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds out whether log clusters can still serve segments. A failed call is evidence of a loss only
 * if the cluster's health explains it. Non-blocking.
 *
 * @param health returns the checks of a log cluster by its name
 * @param retryMs for how long a failed call is repeated
 */
record SegmentProbe(
    SegmentStores stores,
    Function<String, CompletableFuture<List<HealthCheck>>> health,
    long retryMs) {
  private static final long TIMEOUT_MS = 5_000;
  private static final long RETRY_INTERVAL_MS = 250;

  /**
   * Completes with the last record of the segment that was not given up, or with nothing if that is
   * lost. Fences a segment without an end. Fails if it cannot tell.
   */
  CompletableFuture<Optional<SegmentRecord>> readLastRecord(Segment segment) {
    AtomicBoolean isEndKnown = new AtomicBoolean();
    Supplier<CompletableFuture<SegmentRecord>> attempt =
        () ->
            findEndOffset(segment)
                .thenCompose(endOffset -> {
                  isEndKnown.set(true);
                  return readRecord(segment, endOffset - 1);
                });
    long retryEndMs = ThreadEventLoop.readMonotonicMs() + retryMs;
    // The first call may only find out that a connection is broken.
    return attempt
        .get()
        .exceptionallyCompose(_ -> repeatAttempt(attempt, retryEndMs))
        .thenApply(Optional::of)
        .orTimeout(retryMs + TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure ->
            requireEvidence(segment, Futures.unwrapCause(failure), isEndKnown.get())
                .thenApply(_ -> Optional.empty()));
  }

  CompletableFuture<SegmentRecord> readRecord(Segment segment, long offset) {
    return stores
        .useReader(
            segment.logCluster(), segment.id(), reader -> reader.readRecords(offset, offset + 1, 1))
        .thenApply(List::getLast);
  }

  /** Completes with nothing if {@code call} fails or takes too long. */
  static <T> CompletableFuture<Optional<T>> limitDuration(CompletableFuture<T> call) {
    return call.thenApply(Optional::ofNullable)
        .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  private CompletableFuture<Long> findEndOffset(Segment segment) {
    Checkpoint end = segment.end();
    if (end == null) {
      return stores
          .getStore(segment.logCluster())
          .thenCompose(store -> store.fenceSegment(segment.id()));
    }
    return CompletableFuture.completedFuture(
        segment.findLostSuffix().map(LostRange::firstOffset).orElse(end.position().offset()));
  }

  /** Fails unless {@code failure} shows that the segment is lost. */
  private CompletableFuture<Void> requireEvidence(
      Segment segment, Throwable failure, boolean isEndKnown) {
    if (failure instanceof LogMismatchException) {
      return CompletableFuture.allOf();
    }
    Predicate<HealthCheck> explainsFailure;
    if (failure instanceof TimeoutException) {
      explainsFailure = HealthCheck::indicatesOutage;
    } else if (isEndKnown) {
      explainsFailure = HealthCheck::threatensRecords;
    } else {
      // A read needs any one server, but a fence fails while a restarted server waits for a peer.
      explainsFailure = HealthCheck::indicatesMissingCopies;
    }
    return health
        .apply(segment.logCluster())
        .thenAccept(checks -> {
          if (checks.stream().noneMatch(explainsFailure)) {
            throw new UnavailableException(
                "segment %s could not be read, but log cluster \"%s\" answers and may still have it: %s; repeat the command, start its missing servers, if need be on empty disks, or stop all of its servers"
                    .formatted(
                        segment.id(), segment.logCluster(), Messages.describeFailure(failure)));
          }
        });
  }

  private static CompletableFuture<SegmentRecord> repeatAttempt(
      Supplier<CompletableFuture<SegmentRecord>> attempt, long retryEndMs) {
    return attempt
        .get()
        .exceptionallyComposeAsync(
            failure ->
                ThreadEventLoop.readMonotonicMs() < retryEndMs
                    ? repeatAttempt(attempt, retryEndMs)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS));
  }
}
