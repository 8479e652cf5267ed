package dev.baton.common;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Polls for a state that other threads or processes produce. */
public final class Conditions {
  private Conditions() {}

  /**
   * Returns once {@code condition} holds, or fails with {@code description} after {@code timeout}.
   */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new AssertionError("timed out after " + timeout + " waiting until " + description);
      }
      try {
        Thread.sleep(25);
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }
}
