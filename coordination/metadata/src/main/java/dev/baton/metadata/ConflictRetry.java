package dev.baton.metadata;

import dev.baton.common.Backoff;
import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Implements {@link MetadataStore#commitPlanned}. A failure of the planner is never retried. */
record ConflictRetry<T>(
    MetadataStore store, CommitGuard guard, Supplier<CompletableFuture<CommitPlan<T>>> planner) {
  static final int MAX_ATTEMPT_COUNT = 64;
  private static final Backoff BACKOFF = new Backoff(2, 200);

  CompletableFuture<Versioned<T>> runAttempt(int attemptNumber) {
    return planner
        .get()
        .thenCompose(plan ->
            guard
                .runCommit(() -> store.commit(plan.changes()))
                .thenApply(version -> new Versioned<>(plan.result(), version))
                .exceptionallyCompose(failure ->
                    Futures.unwrapCause(failure) instanceof ConflictException conflict
                        ? retryAfter(conflict, attemptNumber)
                        : CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Versioned<T>> retryAfter(
      ConflictException conflict, int attemptNumber) {
    if (attemptNumber == MAX_ATTEMPT_COUNT) {
      throw new UnavailableException(
          "%d attempts to commit conflicted with other writers: %s"
              .formatted(attemptNumber, conflict.getMessage()));
    }
    return store
        .awaitBackoff(BACKOFF, attemptNumber)
        .thenCompose(_ -> runAttempt(attemptNumber + 1));
  }
}
