package dev.baton.node;

import java.util.ArrayDeque;
import java.util.Deque;

/** The recent differences between a wall clock and this node's monotonic clock. Not thread-safe. */
public final class OffsetHistory {
  /** The largest error of a sample. A larger step between two samples is a jump. */
  static final long TOLERANCE_MS = 3_000;

  /** A jump ahead of the monotonic clock counts only once it has lasted this long. */
  private static final long JUMP_DELAY_MS = 3_600_000;

  private record Sample(long timeMs, long offsetMs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  public boolean isEmpty() {
    return samples.isEmpty();
  }

  public void addSample(long nowMs, long offsetMs) {
    samples.removeIf(sample -> sample.timeMs() < nowMs - JUMP_DELAY_MS);
    samples.add(new Sample(nowMs, offsetMs));
  }

  public long getLatestOffsetMs() {
    return samples.getLast().offsetMs();
  }

  public long getTrustedOffsetMs() {
    long minOffsetMs = samples.stream().mapToLong(Sample::offsetMs).min().orElseThrow();
    return getLatestOffsetMs() - minOffsetMs <= TOLERANCE_MS ? getLatestOffsetMs() : minOffsetMs;
  }
}
