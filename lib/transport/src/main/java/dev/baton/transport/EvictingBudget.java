package dev.baton.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Bounds the bytes that holders keep, by evicting holders: the largest first, and the oldest among
 * those of similar size. Thread-safe.
 */
final class EvictingBudget<T> {
  /** Ordinary connections stay below this, so a new one is the last to be evicted. */
  private static final int SIZE_CLASS_BYTES = 64 << 10;

  private record Charge(long sizeBytes, long sequence) {}

  private final long maxBytes;
  private final Map<T, Charge> charges = new HashMap<>();
  private final NavigableMap<Charge, T> evictionOrder =
      new TreeMap<>(
          Comparator.comparingLong((Charge charge) -> -(charge.sizeBytes() / SIZE_CLASS_BYTES))
              .thenComparingLong(Charge::sequence));
  private long totalBytes;
  private long nextSequence;

  EvictingBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the evicted holders, which may include {@code holder}. Zero bytes remove it. */
  synchronized List<T> setCharge(T holder, long sizeBytes) {
    Charge previous = charges.remove(holder);
    if (previous != null) {
      evictionOrder.remove(previous);
      totalBytes -= previous.sizeBytes();
    }
    List<T> evicted = new ArrayList<>();
    if (sizeBytes > 0) {
      Charge charge =
          new Charge(sizeBytes, previous == null ? nextSequence++ : previous.sequence());
      charges.put(holder, charge);
      evictionOrder.put(charge, holder);
      totalBytes += sizeBytes;
      while (totalBytes > maxBytes) {
        evicted.add(evictHolder().orElseThrow());
      }
    }
    return evicted;
  }

  synchronized Optional<T> evictHolder() {
    Map.Entry<Charge, T> first = evictionOrder.pollFirstEntry();
    if (first == null) {
      return Optional.empty();
    }
    charges.remove(first.getValue());
    totalBytes -= first.getKey().sizeBytes();
    return Optional.of(first.getValue());
  }
}
