package dev.baton.bookkeeper.client;

/**
 * Predicts the latency of one more read from a bookie by the reads that are already waiting there.
 * Past latency alone would send all reads to one bookie, until their replies showed the queue.
 * Thread-safe.
 */
final class ReadLoad {
  private static final double SAMPLE_WEIGHT = 0.05;

  private int inFlightCount;
  private double averageLatencyMs;
  private double averageQueueLength = 1;

  /** Returns the length of the queue, the new read included. */
  synchronized int startRead() {
    return ++inFlightCount;
  }

  synchronized void finishRead() {
    inFlightCount--;
  }

  /** Records a successful read, with the {@code queueLength} that {@link #startRead} returned. */
  synchronized void recordLatency(long latencyMs, int queueLength) {
    averageLatencyMs += SAMPLE_WEIGHT * (latencyMs - averageLatencyMs);
    averageQueueLength += SAMPLE_WEIGHT * (queueLength - averageQueueLength);
  }

  /** Halves the estimate, so that a bookie that was slow is tried again. */
  synchronized void decayEstimate() {
    averageLatencyMs /= 2;
  }

  synchronized double estimateLatencyMs() {
    return averageLatencyMs / averageQueueLength * (inFlightCount + 1);
  }
}
