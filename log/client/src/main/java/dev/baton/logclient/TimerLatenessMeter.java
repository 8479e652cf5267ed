package dev.baton.logclient;

import dev.baton.common.EventLoop;
import dev.baton.common.Medians;
import java.util.Arrays;

/**
 * Measures how long work waits before the loop runs it. A process that runs in short bursts
 * completes its own calls within each, so their durations show nothing. Confined to the loop.
 */
final class TimerLatenessMeter {
  private static final long INTERVAL_MS = 100;

  private final EventLoop loop;
  private final long[] latenessesMs = new long[5];
  private int nextIndex;
  private boolean isClosed;

  TimerLatenessMeter(EventLoop loop) {
    this.loop = loop;
  }

  void scheduleSample() {
    long dueMs = loop.monotonicMs() + INTERVAL_MS;
    loop.schedule(
        INTERVAL_MS,
        () -> {
          latenessesMs[nextIndex] = loop.monotonicMs() - dueMs;
          nextIndex = (nextIndex + 1) % latenessesMs.length;
          if (!isClosed) {
            scheduleSample();
          }
        });
  }

  /** Returns the median of the latest timers, which a single pause does not raise. */
  long getLatenessMs() {
    return Medians.findLower(Arrays.stream(latenessesMs));
  }

  void close() {
    isClosed = true;
  }
}
