package dev.baton.verify.probe;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the maximum of one measure, and merges its slow samples into {@link Delay} periods.
 * Thread-safe.
 */
public final class LatencyTracker {
  private final ProbeListener.Measure measure;
  private final ProbeListener listener;
  private final List<Delay> delays = new ArrayList<>();
  private long maximumNs;

  // The open period, which exists while slowPartitions is not empty.
  private final Set<Integer> slowPartitions = new HashSet<>();
  private long periodStartNs;
  private long periodEndNs;
  private long periodLongestNs;
  private int slowestPartition;

  LatencyTracker(ProbeListener.Measure measure, ProbeListener listener) {
    this.measure = measure;
    this.listener = listener;
  }

  /** Converts a time of {@link System#nanoTime} to RFC 3339. */
  static String formatTime(long timeNs) {
    return Instant.now()
        .minusNanos(System.nanoTime() - timeNs)
        .truncatedTo(ChronoUnit.MILLIS)
        .toString();
  }

  synchronized void addSample(int partition, long startNs, long endNs) {
    listener.onSample(measure, startNs, endNs);
    long latencyNs = endNs - startNs;
    maximumNs = Math.max(maximumNs, latencyNs);
    if (TimeUnit.NANOSECONDS.toMillis(latencyNs) < measure.getDelayThresholdMs()) {
      return;
    }
    closePeriodBefore(startNs);
    boolean isFirst = slowPartitions.isEmpty();
    periodStartNs = isFirst ? startNs : Math.min(periodStartNs, startNs);
    periodEndNs = isFirst ? endNs : Math.max(periodEndNs, endNs);
    if (isFirst || latencyNs > periodLongestNs) {
      periodLongestNs = latencyNs;
      slowestPartition = partition;
    }
    slowPartitions.add(partition);
  }

  /** Reports the open period if it ended before {@code timeNs}. */
  public synchronized void closePeriodBefore(long timeNs) {
    if (!slowPartitions.isEmpty() && periodEndNs < timeNs) {
      delays.add(
          new Delay(
              measure,
              formatTime(periodStartNs),
              TimeUnit.NANOSECONDS.toMillis(periodEndNs - periodStartNs),
              TimeUnit.NANOSECONDS.toMillis(periodLongestNs),
              slowestPartition,
              slowPartitions.size()));
      slowPartitions.clear();
      listener.onDelay(delays.getLast());
    }
  }

  public synchronized long getMaximumMs() {
    return TimeUnit.NANOSECONDS.toMillis(maximumNs);
  }

  public synchronized List<Delay> getDelays() {
    return List.copyOf(delays);
  }
}
