package dev.baton.common;

import java.util.stream.LongStream;

/** Medians that are one of the values, or 0 if there is none. */
public final class Medians {
  private Medians() {}

  /** Returns the highest value that more than half of {@code values} reach. */
  public static long findLower(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** Returns the highest value that at least half of {@code values} reach. */
  public static long findUpper(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
