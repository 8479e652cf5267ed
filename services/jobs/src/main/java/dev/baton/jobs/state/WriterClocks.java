package dev.baton.jobs.state;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Relates the append times of the log's writers to job time. Part of the {@link JobState} from
 * version 4.
 */
final class WriterClocks {
  /** Right clocks differ by less, including the time from an append to its ack. */
  static final int TOLERANCE_SECONDS = 4;

  /**
   * @param offsetSeconds by data partition, what is added to its append times; absent for 0
   * @param tickAppendTimeMs the append time of the latest tick, or 0
   * @param lastAppendSeconds by data partition, that of its last result that was not deferred
   */
  record Snapshot(
      Map<Integer, Long> offsetSeconds,
      long tickAppendTimeMs,
      @Nullable Map<Integer, Long> lastAppendSeconds) {
    static final Snapshot EMPTY = new Snapshot(Map.of(), 0, Map.of());
  }

  private final Map<Integer, Long> offsetSeconds;
  private final Map<Integer, Long> lastAppendSeconds;
  private long tickAppendTimeMs;

  WriterClocks(Snapshot snapshot) {
    offsetSeconds = new TreeMap<>(snapshot.offsetSeconds());
    lastAppendSeconds =
        new TreeMap<>(Objects.requireNonNullElse(snapshot.lastAppendSeconds(), Map.of()));
    tickAppendTimeMs = snapshot.tickAppendTimeMs();
  }

  Snapshot toSnapshot() {
    return new Snapshot(
        new TreeMap<>(offsetSeconds), tickAppendTimeMs, new TreeMap<>(lastAppendSeconds));
  }

  /** Call before {@link #convertSecond} gets the commit's seconds. */
  Supplier<CommitTimes> beginCommit(
      int partition, boolean isDeferred, long minSecond, long maxSecond) {
    long lastSecond = isDeferred ? 0 : lastAppendSeconds.getOrDefault(partition, 0L);
    long maxAppendSecond = maxSecond - Math.min(0, offsetSeconds.getOrDefault(partition, 0L));
    return () -> new CommitTimes(maxSecond - minSecond, lastSecond, maxAppendSecond);
  }

  void recordAppendSecond(int partition, long second) {
    lastAppendSeconds.put(partition, second);
  }

  /**
   * Returns the job time of an event that arrived from {@code minSecond} to {@code maxSecond}.
   * Timely commits have narrow bounds, which determine the offset that a later backlog needs.
   */
  long convertSecond(int partition, long appendSecond, long minSecond, long maxSecond) {
    long estimate = appendSecond + offsetSeconds.getOrDefault(partition, 0L);
    long second = Math.clamp(estimate, minSecond, maxSecond);
    if (second == estimate) {
      return second;
    }
    long unshifted = Math.clamp(appendSecond, minSecond, maxSecond);
    if (Math.abs(unshifted - appendSecond) <= TOLERANCE_SECONDS
        && (Math.abs(second - estimate) > TOLERANCE_SECONDS
            || Math.abs(second - appendSecond) <= TOLERANCE_SECONDS)) {
      offsetSeconds.remove(partition);
      return unshifted;
    }
    offsetSeconds.put(partition, second - appendSecond);
    return second;
  }

  /**
   * Returns by how much a tick that sets job time to {@code timeMs} exceeds the time that has
   * elapsed, both on its node's monotonic clock and between appends.
   */
  long measureJumpMs(JobRecord.Tick tick, long appendTimeMs, long previousTimeMs, long timeMs) {
    long expectedMs = previousTimeMs + Math.max(0, appendTimeMs - tickAppendTimeMs);
    tickAppendTimeMs = appendTimeMs;
    return timeMs
        - Math.max(
            expectedMs,
            Objects.requireNonNullElse(tick.monotonicTimeMs(), tick.extrapolatedTimeMs()));
  }
}
