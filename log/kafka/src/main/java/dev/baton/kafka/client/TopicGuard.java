package dev.baton.kafka.client;

import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.log.LogMismatchException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses appends to a user's topic that was replaced, or on which an ack no longer means an fsync
 * in two zones. Thread-safe and non-blocking.
 */
final class TopicGuard {
  private static final long MAX_AGE_FOR_CREATION_MS = 1_000;
  private static final long MAX_AGE_FOR_APPEND_MS = 5_000;
  private static final long REFRESH_TIMEOUT_MS = 300;

  private final Runnable verifier;
  private CompletableFuture<Void> verification = CompletableFuture.allOf();
  private long verificationStartMs = Long.MIN_VALUE / 2;

  /** The last verdict. A verification that gets no answer leaves it. */
  private volatile @Nullable String refusal;

  private volatile boolean hasPassed;

  /** {@code verifier} blocks, and throws {@link LogMismatchException} for an unsafe topic. */
  TopicGuard(Runnable verifier) {
    this.verifier = verifier;
  }

  /**
   * Fails if the topic is unsafe, or was never verified. If the brokers are slow to answer, as when
   * one is frozen, an earlier verdict applies, so that a takeover does not wait.
   */
  CompletableFuture<Void> verifyForCreation() {
    CompletableFuture<Void> refresh = refreshVerdict(MAX_AGE_FOR_CREATION_MS);
    return hasPassed
        ? refresh
            .copy()
            .orTimeout(REFRESH_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .handle((_, _) -> true)
            .thenRun(this::requireSafeTopic)
        : refresh;
  }

  /** Throws if the last verdict is a refusal, and refreshes it in the background. */
  void requireSafeTopic() {
    refreshVerdict(MAX_AGE_FOR_APPEND_MS);
    String reason = refusal;
    if (reason != null) {
      throw new UnavailableException(reason);
    }
  }

  private synchronized CompletableFuture<Void> refreshVerdict(long maxAgeMs) {
    long nowMs = ThreadEventLoop.readMonotonicMs();
    if (verification.isDone() && nowMs - verificationStartMs > maxAgeMs) {
      verificationStartMs = nowMs;
      verification = CompletableFuture.runAsync(this::runVerifier, Thread::startVirtualThread);
    }
    return verification;
  }

  private void runVerifier() {
    try {
      verifier.run();
      refusal = null;
      hasPassed = true;
    } catch (LogMismatchException e) {
      refusal = e.getMessage();
      throw new UnavailableException(String.valueOf(e.getMessage()));
    }
  }
}
