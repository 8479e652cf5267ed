package dev.baton.jobs.worker;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the encoded results that all workers of a node hold until their commits count. Each worker
 * thread can exceed the bound by the results of one second of one partition. Thread-safe.
 */
public final class ResultBudget {
  private static final long MAX_NODE_BYTES = 48 << 20;

  /** Only workers with small results use this part, so those with large ones do not delay them. */
  private static final long RESERVED_BYTES = 16 << 20;

  private static final int MAX_SMALL_RESULT_BYTES = 64 << 10;

  private final AtomicLong usedBytes = new AtomicLong();

  /** Returns whether a worker whose commits have about {@code resultBytes} may add results. */
  boolean hasSpace(int resultBytes) {
    return usedBytes.get()
        < MAX_NODE_BYTES - (resultBytes > MAX_SMALL_RESULT_BYTES ? RESERVED_BYTES : 0);
  }

  void acquireBytes(int byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
