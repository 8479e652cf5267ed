package dev.baton.kafka.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides whether a broker's disk is so much slower than its peers' that the cluster is faster
 * without it. Kafka itself never replaces a slow leader. One thread measures, and one checks.
 */
final class SlowDiskDetector {
  private static final long SLOW_WRITE_MS = 100;
  private static final int MIN_PEER_RATIO = 5;

  /** Checks are counted instead of time, so that a pause of the process is no evidence. */
  private static final int MIN_SLOW_CHECK_COUNT = 5;

  private static final int TRIAL_WRITE_COUNT = 16;
  private static final int TRIAL_WRITE_BYTES = 1 << 20;
  private static final long TRIAL_TIMEOUT_MS = 500;

  private final LongSupplier monotonicMs;
  private volatile OptionalLong writeStartMs = OptionalLong.empty();
  private volatile long lastWriteMs;
  private int slowCheckCount;

  SlowDiskDetector(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
  }

  /** Runs {@code write}, which must be small and durable. */
  void measureWrite(Runnable write) {
    long startMs = monotonicMs.getAsLong();
    writeStartMs = OptionalLong.of(startMs);
    try {
      write.run();
    } finally {
      lastWriteMs = monotonicMs.getAsLong() - startMs;
      writeStartMs = OptionalLong.empty();
    }
  }

  /** Returns the duration of the last or the unfinished write, whichever is longer. */
  long getLatencyMs() {
    long nowMs = monotonicMs.getAsLong();
    return Math.max(lastWriteMs, nowMs - writeStartMs.orElse(nowMs));
  }

  /**
   * Returns whether this and the preceding checks all found the disk slow.
   *
   * @param peerLatencyMs the slowest peer's latency, or nothing if the cluster needs this broker
   */
  boolean checkSlowness(Supplier<OptionalLong> peerLatencyMs) {
    long latencyMs = getLatencyMs();
    boolean isSlow =
        latencyMs >= SLOW_WRITE_MS
            && peerLatencyMs.get().orElse(Long.MAX_VALUE) <= latencyMs / MIN_PEER_RATIO;
    slowCheckCount = isSlow ? slowCheckCount + 1 : 0;
    if (slowCheckCount < MIN_SLOW_CHECK_COUNT) {
      return false;
    }
    slowCheckCount = 0;
    return true;
  }

  /** Tests an idle disk, on which a small write would not reveal a low throughput. Blocks. */
  boolean passesTrial(Path directory) {
    long deadlineMs = monotonicMs.getAsLong() + TRIAL_TIMEOUT_MS;
    ByteBuffer buffer = ByteBuffer.allocate(TRIAL_WRITE_BYTES);
    try (FileChannel file =
        FileChannel.open(directory.resolve("disk-trial"), CREATE, WRITE, DELETE_ON_CLOSE)) {
      for (int index = 0; index < TRIAL_WRITE_COUNT; index++) {
        file.write(buffer.clear());
        file.force(true);
        if (monotonicMs.getAsLong() > deadlineMs) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
