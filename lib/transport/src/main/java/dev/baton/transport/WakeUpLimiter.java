package dev.baton.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits how often one network thread wakes up, with a token bucket. While it has tokens, an idle
 * thread blocks on its sockets as usual. Without one, it sleeps until the next interval begins, and
 * then handles everything that has arrived, with warm caches. No sender has to wake it meanwhile. A
 * thread that has work is never delayed. See journal/ingest-threads.md.
 */
final class WakeUpLimiter implements SelectStrategy {
  static final int MAX_TOKEN_COUNT = 16;

  private final long intervalNs;

  /** The index of the last interval whose token is spent. */
  private long spentInterval = Long.MIN_VALUE;

  WakeUpLimiter(Duration interval) {
    this.intervalNs = interval.toNanos();
  }

  @Override
  public int calculateStrategy(IntSupplier pollSockets, boolean hasTasks) throws Exception {
    int readyCount = pollSockets.get();
    if (readyCount > 0 || hasTasks) {
      return readyCount;
    }
    long delayNs = takeToken(System.nanoTime());
    if (delayNs > 0) {
      LockSupport.parkNanos(delayNs);
      // With SELECT, Netty would skip the sockets if a task has arrived.
      readyCount = pollSockets.get();
    }
    return readyCount > 0 ? readyCount : SELECT;
  }

  /**
   * Returns the time until the token is due. Intervals begin at the same times for all threads, so
   * that the threads they hand work to wake once for all of them.
   */
  long takeToken(long nowNs) {
    long currentInterval = Math.floorDiv(nowNs, intervalNs);
    spentInterval =
        Math.clamp(spentInterval, currentInterval - MAX_TOKEN_COUNT, currentInterval) + 1;
    return Math.max(0, spentInterval * intervalNs - nowNs);
  }
}
