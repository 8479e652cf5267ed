package dev.baton.query.limits;

import dev.baton.common.InvalidInputException;
import dev.baton.common.MemoryPool;
import dev.baton.common.UnavailableException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that one query, and all queries of a node, hold. Thread-safe. */
public final class QueryMemoryPool {
  /** Any query may hold this much, so that large queries cannot fail small ones. */
  private static final long GUARANTEED_BYTES = 256 << 10;

  private static final long HEAP_SHARE_BYTES =
      Math.min(1 << 30, MemoryPool.QUERIES.limitBytes() * 2 / 3);

  private final long maxQueryBytes;
  private final long maxTotalBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  public QueryMemoryPool(long maxQueryBytes, long maxTotalBytes) {
    this.maxQueryBytes = maxQueryBytes;
    this.maxTotalBytes = maxTotalBytes;
  }

  public static QueryMemoryPool ofHeap() {
    return new QueryMemoryPool(HEAP_SHARE_BYTES, MemoryPool.QUERIES.limitBytes());
  }

  public Reservation openReservation() {
    return new Reservation();
  }

  public long getReservedBytes() {
    return totalBytes.get();
  }

  /**
   * Refuses one structure that alone exceeds a query's share of the heap, which can happen between
   * two updates of a reservation.
   */
  public static void checkAllocation(long bytes) {
    if (bytes > HEAP_SHARE_BYTES) {
      throw createLimitException(HEAP_SHARE_BYTES);
    }
  }

  public static InvalidInputException createLimitException(long limitBytes) {
    return new InvalidInputException(
        "the query exceeds its memory limit of %d MiB; use fewer breakdowns, a larger granularity, more filters or a shorter time range"
            .formatted(limitBytes >> 20));
  }

  /** The share of one query. */
  public final class Reservation implements AutoCloseable {
    private long queryBytes;
    private boolean isClosed;

    private Reservation() {}

    /** Adds {@code bytes}, which may be negative, and throws if that exceeds a limit. */
    public synchronized void addBytes(long bytes) {
      if (isClosed) {
        return;
      }
      long total = totalBytes.addAndGet(bytes);
      queryBytes += bytes;
      if (queryBytes > maxQueryBytes) {
        throw createLimitException(maxQueryBytes);
      }
      if (bytes > 0 && queryBytes > GUARANTEED_BYTES && total > maxTotalBytes) {
        throw new UnavailableException(
            "concurrent queries use all %d MiB of query memory".formatted(maxTotalBytes >> 20));
      }
    }

    /** Releases everything. Later additions, such as the loser of a hedge, are ignored. */
    @Override
    public synchronized void close() {
      totalBytes.addAndGet(-queryBytes);
      queryBytes = 0;
      isClosed = true;
    }
  }
}
