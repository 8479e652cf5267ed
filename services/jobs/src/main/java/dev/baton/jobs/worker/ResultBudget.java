package dev.baton.jobs.worker;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the encoded results that all workers of a node hold until their commits count. Each worker
 * thread can exceed the bound by the results of one second of one partition. Thread-safe.
 */
public final class ResultBudget {

  private static final int MAX_SMALL_RESULT_BYTES = 64 << 10;

  private final AtomicLong usedBytes = new AtomicLong();

  private final long limitBytes;

  public ResultBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Returns whether a worker whose commits have about {@code resultBytes} may add results. A third
   * of the budget is for small results only, so that large ones do not delay them.
   */
  boolean hasSpace(int resultBytes) {
    return usedBytes.get()
        < limitBytes - (resultBytes > MAX_SMALL_RESULT_BYTES ? limitBytes / 3 : 0);
  }

  /** Returns the size at which a thread encodes its decoded results. */
  long getMaxDecodedBytes() {
    return limitBytes / 16;
  }

  void acquireBytes(int byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
