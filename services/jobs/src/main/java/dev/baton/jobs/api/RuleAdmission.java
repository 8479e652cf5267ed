package dev.baton.jobs.api;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Service;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests that hold groups of rules in memory, for each environment and for the node.
 * Thread-safe and blocking.
 */
final class RuleAdmission {
  private static final long TIMEOUT_MS = 10_000;

  private final int maxEnvironmentCount;
  private final Semaphore nodeSlots;
  private final Map<Integer, Semaphore> slotsByEnvironmentId = new ConcurrentHashMap<>();

  RuleAdmission(int maxEnvironmentCount, int maxNodeCount) {
    this.maxEnvironmentCount = maxEnvironmentCount;
    nodeSlots = new Semaphore(maxNodeCount, true);
  }

  /** Returns a slot that the caller must close, or throws a retryable error after a timeout. */
  Slot admitRequest(int environmentId) {
    Semaphore environmentSlots =
        slotsByEnvironmentId.computeIfAbsent(
            environmentId, _ -> new Semaphore(maxEnvironmentCount, true));
    if (tryAcquire(environmentSlots)) {
      if (tryAcquire(nodeSlots)) {
        return new Slot(environmentSlots);
      }
      environmentSlots.release();
    }
    throw new BatonException(ErrorCode.THROTTLED, "too many requests for rules are in progress");
  }

  private static boolean tryAcquire(Semaphore slots) {
    try {
      return slots.tryAcquire(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Confined to its request's thread. */
  final class Slot implements Service {
    private final Semaphore environmentSlots;
    private boolean holdsNodeSlot = true;

    private Slot(Semaphore environmentSlots) {
      this.environmentSlots = environmentSlots;
    }

    /** Declares that the request holds too little to delay other environments. */
    void releaseNodeSlot() {
      if (holdsNodeSlot) {
        holdsNodeSlot = false;
        nodeSlots.release();
      }
    }

    @Override
    public void close() {
      releaseNodeSlot();
      environmentSlots.release();
    }
  }
}
