package dev.baton.log.read;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds the fragmented batches that the readers of a process assemble at once. A batch above the
 * limit is admitted alone. Reservations expire, so that a stalled log cluster or consumer blocks no
 * other partition. Confined to the readers' loop.
 */
public final class LargeBatchBudget {
  /** For the next fragment to arrive. */
  private static final long FRAGMENT_TIMEOUT_MS = 5_000;

  /** For the consumer to process the whole batch, or to charge it to a pool of its own. */
  private static final long CONSUMER_TIMEOUT_MS = 250;

  private final EventLoop loop;
  private final long limitBytes;
  private final NavigableMap<Long, Reservation> waitersByTicket = new TreeMap<>();
  private long usedBytes;
  private long lastTicket;

  public LargeBatchBudget(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  private void notifyFirstWaiter() {
    if (!waitersByTicket.isEmpty()) {
      loop.execute(waitersByTicket.firstEntry().getValue().onAvailable);
    }
  }

  /** One reader's memory for one batch at a time. */
  final class Reservation {
    private final Runnable onAvailable;
    private Cancellable expiry = () -> {};
    private long ticket;
    private int requestedBytes;
    private int heldBytes;

    /** {@code onAvailable} runs when {@link #tryAcquire} may succeed. */
    Reservation(Runnable onAvailable) {
      this.onAvailable = onAvailable;
    }

    boolean isHeld() {
      return heldBytes > 0;
    }

    /** Returns whether {@code byteCount} is reserved. If not, the request stays pending. */
    boolean requestBytes(int byteCount) {
      if (heldBytes != byteCount) {
        releaseBytes();
        requestedBytes = byteCount;
        ticket = ++lastTicket;
      }
      return tryAcquire();
    }

    /** Returns false while a request is pending, and then queues it behind the earlier ones. */
    boolean tryAcquire() {
      if (requestedBytes == 0) {
        return true;
      }
      waitersByTicket.put(ticket, this);
      if (waitersByTicket.firstKey() < ticket
          || (usedBytes > 0 && usedBytes + requestedBytes > limitBytes)) {
        return false;
      }
      heldBytes = requestedBytes;
      usedBytes += heldBytes;
      requestedBytes = 0;
      leaveQueue();
      restartTimeout(false);
      return true;
    }

    /** Lets later requests pass until the next {@link #tryAcquire}. */
    void leaveQueue() {
      if (waitersByTicket.remove(ticket) != null) {
        notifyFirstWaiter();
      }
    }

    void restartTimeout(boolean isBatchComplete) {
      expiry.cancel();
      expiry =
          loop.schedule(
              isBatchComplete ? CONSUMER_TIMEOUT_MS : FRAGMENT_TIMEOUT_MS, this::releaseBytes);
    }

    void releaseBytes() {
      if (isHeld()) {
        expiry.cancel();
        usedBytes -= heldBytes;
        heldBytes = 0;
        notifyFirstWaiter();
      }
    }
  }
}
