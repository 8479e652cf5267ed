package dev.baton.common;

import java.util.random.RandomGenerator;

/** Delays between retries, which double from {@code minMs} up to {@code maxMs}. */
public record Backoff(long minMs, long maxMs) {
  /** Returns the delay after {@code failureCount} consecutive failures, which is at least 1. */
  public long computeDelayMs(int failureCount) {
    return (long) Math.min(Math.scalb((double) minMs, failureCount - 1), (double) maxMs);
  }

  /** Returns between half and all of that delay, so that competing callers diverge. */
  public long drawDelayMs(int failureCount, RandomGenerator random) {
    long delayMs = computeDelayMs(failureCount);
    return random.nextLong(delayMs / 2, delayMs);
  }
}
