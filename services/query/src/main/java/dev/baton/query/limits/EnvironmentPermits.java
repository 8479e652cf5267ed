package dev.baton.query.limits;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/**
 * A FIFO semaphore for each environment. {@link QueryAdmission} bounds the waiters. Thread-safe.
 */
final class EnvironmentPermits {
  /** Is released once, by whichever method takes effect first. */
  record Permit(CompletableFuture<Boolean> grant, CompletableFuture<Boolean> release)
      implements AutoCloseable {
    boolean isGranted() {
      return grant.isDone();
    }

    /** Blocks until it is granted, or throws the value of {@code cancellation}. */
    void awaitGrant(CompletionStage<RuntimeException> cancellation) {
      cancellation.thenAccept(grant::completeExceptionally);
      Futures.awaitResult(grant);
    }

    void releaseAfter(long delayMs) {
      release.completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
      release.complete(true);
    }
  }

  private final int permitCount;

  /** The first {@code permitCount} of each list are granted. */
  private final Map<Integer, List<Permit>> permitsByEnvironment = new HashMap<>();

  EnvironmentPermits(int permitCount) {
    this.permitCount = permitCount;
  }

  /** Returns a permit that may not be granted yet. The caller must close it in either case. */
  Permit requestPermit(int environmentId) {
    Permit permit = new Permit(new CompletableFuture<>(), new CompletableFuture<>());
    addPermit(environmentId, permit);
    permit.release().thenRun(() -> removePermit(environmentId, permit));
    return permit;
  }

  private synchronized void addPermit(int environmentId, Permit permit) {
    List<Permit> permits =
        permitsByEnvironment.computeIfAbsent(environmentId, _ -> new ArrayList<>());
    permits.add(permit);
    grantPermits(permits);
  }

  private synchronized void removePermit(int environmentId, Permit permit) {
    List<Permit> permits = requireNonNull(permitsByEnvironment.get(environmentId));
    permits.remove(permit);
    grantPermits(permits);
    if (permits.isEmpty()) {
      permitsByEnvironment.remove(environmentId);
    }
  }

  private void grantPermits(List<Permit> permits) {
    permits.stream().limit(permitCount).forEach(permit -> permit.grant().complete(true));
  }
}
