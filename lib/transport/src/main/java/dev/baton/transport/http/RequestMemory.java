package dev.baton.transport.http;

import dev.baton.common.UnavailableException;

/** Bounds the memory of blocking requests. Large bodies cannot use all of it. Thread-safe. */
final class RequestMemory {
  private static final int MAX_SMALL_BODY_BYTES = 16 << 10;

  private final long maxBytes;
  private long usedBytes;

  RequestMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reserves {@code byteCount} for a request whose body then has {@code bodyBytes}, or throws. */
  synchronized void reserveBytes(int byteCount, int bodyBytes) {
    if (usedBytes + byteCount > (bodyBytes <= MAX_SMALL_BODY_BYTES ? maxBytes : maxBytes * 2 / 3)) {
      throw new UnavailableException("the node has too many requests in progress");
    }
    usedBytes += byteCount;
  }

  synchronized void releaseBytes(int byteCount) {
    usedBytes -= byteCount;
  }
}
