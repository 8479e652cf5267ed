package dev.baton.kafka.repair;

/** The committed offsets that a log must contain, from {@code start} and below {@code end}. */
public record OffsetRange(long start, long end) {
  static final OffsetRange EMPTY = new OffsetRange(0, 0);
}
