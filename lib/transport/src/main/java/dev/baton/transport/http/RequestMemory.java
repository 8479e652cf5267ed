package dev.baton.transport.http;

import dev.baton.common.FairShare;
import dev.baton.common.UnavailableException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of blocking requests, in fair shares by client. Stalled uploads give way.
 * Thread-safe.
 */
final class RequestMemory {
  /** A client alone may hold two thirds. */
  private static final int MAX_SHARE_RATIO = 2;

  private static final long STALL_TIMEOUT_MS = 1_000;

  private final FairShare shares;
  private final LongSupplier monotonicMs;

  /** The incomplete requests, by the time of their last bytes. */
  private final SequencedSet<Reservation> uploads = new LinkedHashSet<>();

  RequestMemory(long maxBytes, LongSupplier monotonicMs) {
    this.shares = new FairShare(maxBytes);
    this.monotonicMs = monotonicMs;
  }

  /** {@code onEviction} runs on any thread, under a lock, and must end the request. */
  Reservation openReservation(int clientId, Runnable onEviction) {
    return new Reservation(clientId, onEviction);
  }

  private boolean tryEvictUpload(long nowMs) {
    if (uploads.isEmpty() || nowMs - uploads.getFirst().lastProgressMs < STALL_TIMEOUT_MS) {
      return false;
    }
    Reservation stalled = uploads.getFirst();
    stalled.releaseBytes();
    stalled.onEviction.run();
    return true;
  }

  /** The memory of one request. */
  final class Reservation {
    private final int clientId;
    private final Runnable onEviction;
    private long heldBytes;
    private long lastProgressMs;
    private boolean isReleased;

    private Reservation(int clientId, Runnable onEviction) {
      this.clientId = clientId;
      this.onEviction = onEviction;
    }

    /** Throws {@link UnavailableException} if it cannot. The last call has {@code isComplete}. */
    void reserveBytes(int byteCount, boolean isComplete) {
      synchronized (RequestMemory.this) {
        lastProgressMs = monotonicMs.getAsLong();
        uploads.remove(this);
        while (isReleased || !shares.tryAcquire(clientId, byteCount, MAX_SHARE_RATIO)) {
          if (isReleased || !tryEvictUpload(lastProgressMs)) {
            throw new UnavailableException("the node has too many requests in progress");
          }
        }
        heldBytes += byteCount;
        if (!isComplete) {
          uploads.add(this);
        }
      }
    }

    /** Idempotent. */
    void releaseBytes() {
      synchronized (RequestMemory.this) {
        shares.release(clientId, heldBytes);
        heldBytes = 0;
        isReleased = true;
        uploads.remove(this);
      }
    }
  }
}
