package dev.baton.logclient;

import dev.baton.common.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how long work waits before the loop runs it. A process that runs in short bursts
 * completes its own calls within each, so their durations show nothing. Confined to the loop.
 */
final class TimerLatenessMeter {
  private static final long INTERVAL_MS = 100;
  private static final long WINDOW_MS = 3_000;

  private record Sample(long endMs, long latenessMs) {}

  private final EventLoop loop;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private boolean isClosed;

  TimerLatenessMeter(EventLoop loop) {
    this.loop = loop;
  }

  void scheduleSample() {
    long dueMs = loop.monotonicMs() + INTERVAL_MS;
    loop.schedule(
        INTERVAL_MS,
        () -> {
          long nowMs = loop.monotonicMs();
          samples.add(new Sample(nowMs, nowMs - dueMs));
          samples.removeIf(sample -> sample.endMs() <= nowMs - WINDOW_MS);
          if (!isClosed) {
            scheduleSample();
          }
        });
  }

  /**
   * Returns the mean wait of work that arrives at a random time. The longest pause counts only as
   * much as the second longest, so a single one adds nothing.
   */
  long computeMeanWaitMs() {
    long[] sortedMs = samples.stream().mapToLong(Sample::latenessMs).sorted().toArray();
    if (sortedMs.length < 2) {
      return 0;
    }
    sortedMs[sortedMs.length - 1] = sortedMs[sortedMs.length - 2];
    long weightedSumMs = 0;
    long durationMs = 0;
    for (long latenessMs : sortedMs) {
      weightedSumMs += (INTERVAL_MS + latenessMs) * latenessMs / 2;
      durationMs += INTERVAL_MS + latenessMs;
    }
    return weightedSumMs / Math.max(durationMs, WINDOW_MS);
  }

  void close() {
    isClosed = true;
  }
}
