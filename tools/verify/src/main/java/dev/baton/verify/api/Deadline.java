package dev.baton.verify.api;

import dev.baton.client.ApiException;
import dev.baton.common.UnavailableException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A point on the monotonic clock, and the loops that wait for it. */
public record Deadline(long dueNs) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  /** An interrupted thread has no time left. */
  public boolean isExpired() {
    return System.nanoTime() - dueNs >= 0 || Thread.currentThread().isInterrupted();
  }

  public void sleepUntilExpired() {
    while (!isExpired()) {
      LockSupport.parkNanos(dueNs - System.nanoTime());
    }
  }

  /** Repeats {@code call} while it fails retryably, and throws its last failure on expiry. */
  public <T> T retryCall(Supplier<T> call) {
    return pollUntil(call, _ -> true);
  }

  /**
   * Like {@link #retryCall}, but also repeats until {@code isFinal}. Returns the last result on
   * expiry.
   */
  public <T> T pollUntil(Supplier<T> call, Predicate<T> isFinal) {
    while (true) {
      try {
        T result = call.get();
        if (isFinal.test(result) || isExpired()) {
          return result;
        }
      } catch (ApiException | UnavailableException e) {
        if (isExpired() || (e instanceof ApiException refusal && !refusal.isRetryable())) {
          throw e;
        }
      }
      after(POLL_INTERVAL).sleepUntilExpired();
    }
  }
}
