package dev.baton.block;

import org.jspecify.annotations.Nullable;

/** A view of {@code size} integers to encode, valid until the owner of its arrays reuses them. */
final class IntegerList {
  final long[] values;
  final int size;

  /** If present, {@code values[i]} repeats {@code runLengths[i]} times, for i below runCount. */
  final long @Nullable [] runLengths;

  final int runCount;

  IntegerList(long[] values, int size) {
    this(values, size, null, 0);
  }

  IntegerList(long[] values, int size, long @Nullable [] runLengths, int runCount) {
    this.values = values;
    this.size = size;
    this.runLengths = runLengths;
    this.runCount = runCount;
  }

  /** Returns true only if each value equals its index. */
  boolean isIdentity() {
    int index = 0;
    while (runLengths == null && index < size && values[index] == index) {
      index++;
    }
    return index == size;
  }

  /** Returns how often {@code values[run]} repeats. */
  int getRunLength(int run) {
    return runLengths == null ? 1 : (int) runLengths[run];
  }
}
