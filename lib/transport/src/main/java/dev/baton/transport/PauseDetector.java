package dev.baton.transport;

import java.util.function.LongSupplier;

/**
 * Notices that the process was frozen for so long that clients have resent their requests
 * elsewhere. The originals, still in socket buffers, could arrive after the deduplication window.
 * Thread-safe.
 */
final class PauseDetector {
  static final long LONG_PAUSE_MS = 60_000;

  /** Connections that waited in the accept queue during a pause are accepted within this time. */
  static final long ACCEPT_QUEUE_DRAIN_MS = 1_000;

  private final LongSupplier monotonicMs;
  private volatile long lastTickMs;
  private volatile long staleBeforeMs = Long.MIN_VALUE;

  PauseDetector(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
    this.lastTickMs = monotonicMs.getAsLong();
  }

  /** Records that the process is running, and returns the time. Must be called periodically. */
  synchronized long recordTick() {
    long nowMs = monotonicMs.getAsLong();
    if (nowMs - lastTickMs > LONG_PAUSE_MS) {
      staleBeforeMs = nowMs + ACCEPT_QUEUE_DRAIN_MS;
    }
    lastTickMs = nowMs;
    return nowMs;
  }

  /** Returns whether a connection accepted at {@code acceptedAtMs} may predate a long pause. */
  boolean isStale(long acceptedAtMs) {
    // After a pause, sockets may be read before the periodic tick runs.
    if (monotonicMs.getAsLong() - lastTickMs > LONG_PAUSE_MS) {
      recordTick();
    }
    return acceptedAtMs < staleBeforeMs;
  }
}
