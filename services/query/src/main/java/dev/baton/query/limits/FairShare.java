package dev.baton.query.limits;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides a capacity among environments without taking anything back. An environment may hold a
 * multiple of what is still free, so some is always left for a newcomer. Those above that threshold
 * cannot grow, so competing environments converge on equal shares. Thread-safe.
 */
final class FairShare {
  private final long capacity;
  private final Map<Integer, Long> amountsByEnvironment = new HashMap<>();
  private long totalAmount;

  FairShare(long capacity) {
    this.capacity = capacity;
  }

  /** Refuses if the environment would hold more than {@code maxRatio} times the free amount. */
  synchronized boolean tryAcquire(int environmentId, long amount, int maxRatio) {
    long heldAmount = amountsByEnvironment.getOrDefault(environmentId, 0L) + amount;
    if (heldAmount > (capacity - totalAmount - amount) * maxRatio) {
      return false;
    }
    addAmount(environmentId, amount);
    return true;
  }

  synchronized void release(int environmentId, long amount) {
    addAmount(environmentId, -amount);
  }

  synchronized long getTotalAmount() {
    return totalAmount;
  }

  private void addAmount(int environmentId, long amount) {
    totalAmount += amount;
    amountsByEnvironment.merge(environmentId, amount, Long::sum);
    amountsByEnvironment.remove(environmentId, 0L);
  }
}
