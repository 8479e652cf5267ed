package dev.baton.common;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits on a thread that may block. */
public final class Polling {
  private static final long INTERVAL_MS = 25;

  private Polling() {}

  /** Returns true as soon as {@code condition} holds, or false after {@code timeoutMs}. */
  public static boolean waitUntil(long timeoutMs, BooleanSupplier condition) {
    long deadlineMs = ThreadEventLoop.readMonotonicMs() + timeoutMs;
    while (!condition.getAsBoolean()) {
      if (ThreadEventLoop.readMonotonicMs() >= deadlineMs) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS));
    }
    return true;
  }
}
