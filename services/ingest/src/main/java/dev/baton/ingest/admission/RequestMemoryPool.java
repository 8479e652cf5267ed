package dev.baton.ingest.admission;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of requests from their first byte to their response. An environment's other
 * requests may hold no more than is still free, so n busy environments settle at 1/(n+1) of the
 * capacity each, and a share always remains for the others. Thread-safe.
 */
public final class RequestMemoryPool {
  private final long capacityBytes;
  private final Map<Integer, Long> bytesByEnvironment = new HashMap<>();
  private long usedBytes;

  public RequestMemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation openReservation(int environmentId) {
    return openReservation(environmentId, 0);
  }

  /**
   * Each size of the reservation also covers what {@code headBytes} exceeds an ordinary head by.
   */
  public Reservation openReservation(int environmentId, int headBytes) {
    return new Reservation(
        environmentId, Math.max(0, headBytes - BodyBuffer.REQUEST_OVERHEAD_BYTES / 2));
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  private synchronized void resizeReservation(Reservation reservation, long sizeBytes) {
    long growthBytes = sizeBytes - reservation.sizeBytes;
    long otherBytes =
        bytesByEnvironment.getOrDefault(reservation.environmentId, 0L) - reservation.sizeBytes;
    if (growthBytes > 0 && otherBytes > capacityBytes - usedBytes - growthBytes) {
      throw otherBytes > 0
          ? new BatonException(
              ErrorCode.THROTTLED,
              "the environment has " + otherBytes + " bytes of requests in progress on this node")
          : new BatonException(
              ErrorCode.UNAVAILABLE,
              "the node has " + usedBytes + " bytes of requests in progress");
    }
    usedBytes += growthBytes;
    reservation.sizeBytes = sizeBytes;
    if (otherBytes + sizeBytes == 0) {
      bytesByEnvironment.remove(reservation.environmentId);
    } else {
      bytesByEnvironment.put(reservation.environmentId, otherBytes + sizeBytes);
    }
  }

  /** The memory of one request. */
  public final class Reservation {
    private final int environmentId;
    private final int extraBytes;
    private long sizeBytes;

    private Reservation(int environmentId, int extraBytes) {
      this.extraBytes = extraBytes;
      this.environmentId = environmentId;
    }

    /** Sets the size, or throws a retryable {@link BatonException} and keeps the previous one. */
    public void resizeTo(long newSizeBytes) {
      resizeReservation(this, newSizeBytes + extraBytes);
    }

    /** Idempotent. */
    public void releaseMemory() {
      resizeReservation(this, 0);
    }
  }
}
