package dev.baton.controller;

/** Numbers that a restore cannot make repeat, because they follow the clock. */
public final class ClockNumbers {
  /** 2026-01-01. The numbers fit an {@code int} until 2089. */
  private static final long ORIGIN_UNIX_SECONDS = 1_767_225_600;

  /** Leaves room to count on after a clock that was far ahead. */
  private static final int MAX_CLOCK_NUMBER = 2_000_000_000;

  private ClockNumbers() {}

  /**
   * Returns the seconds from the origin to {@code wallClockMs}, or {@code minimum} if that is more.
   */
  public static int computeNext(int minimum, long wallClockMs) {
    return Math.max(
        minimum, Math.clamp(wallClockMs / 1000 - ORIGIN_UNIX_SECONDS, 0, MAX_CLOCK_NUMBER));
  }
}
