package dev.baton.verify.probe;

import java.util.function.Consumer;

/**
 * Receives the probes' measurements, from any thread. Times are those of {@link System#nanoTime}.
 */
public interface ProbeListener {
  /** The latencies that probes measure. */
  enum Measure {
    /** From a batch's first send to its first ack, through any ingest node. */
    ACK(500),
    /** From an ack to the first answer that covers it. */
    FRESHNESS(2000),
    /** From an ack until both jobs have counted it. */
    JOB_LAG(5000);

    private final long delayThresholdMs;

    Measure(long delayThresholdMs) {
      this.delayThresholdMs = delayThresholdMs;
    }

    /** Returns the latency from which a sample is reported as a {@link Delay}. */
    long getDelayThresholdMs() {
      return delayThresholdMs;
    }
  }

  default void onSample(Measure measure, long startNs, long endNs) {}

  /** Is called shortly after a period of slow samples has ended. */
  default void onDelay(Delay delay) {}

  static ProbeListener forDelays(Consumer<Delay> consumer) {
    return new ProbeListener() {
      @Override
      public void onDelay(Delay delay) {
        consumer.accept(delay);
      }
    };
  }
}
