package dev.baton.logclient;

import dev.baton.logclient.PartitionForwarder.HeldBatch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The batches that wait for a {@link ForwardingWindow}. Half of the bytes leave in the order of
 * arrival, so that a large environment does not bear the whole backlog of a fault. The other half
 * is shared equally among environments, so that a surge does not delay the others. Both orders keep
 * that of each environment. Not thread-safe.
 */
final class ForwardingQueue {
  /** {@code virtualEnd} is the finish tag of self-clocked fair queueing, in bytes. */
  private record Entry(HeldBatch held, long number, long virtualEnd) {}

  private final SequencedSet<Entry> arrivalOrder = new LinkedHashSet<>();
  private final NavigableSet<Entry> fairOrder =
      new TreeSet<>(Comparator.comparingLong(Entry::virtualEnd).thenComparingLong(Entry::number));
  private final Map<Integer, Entry> lastEntriesByEnvironment = new HashMap<>();
  private long entryCount;
  private long virtualTime;

  /** The bytes taken in the fair order, minus those taken in the order of arrival. */
  private long fairExcessBytes;

  boolean isEmpty() {
    return arrivalOrder.isEmpty();
  }

  void addBatch(HeldBatch held) {
    Entry previous = lastEntriesByEnvironment.get(held.batch().environmentId());
    long virtualStart = previous == null ? virtualTime : previous.virtualEnd();
    Entry entry = new Entry(held, entryCount++, virtualStart + held.batch().payload().length);
    lastEntriesByEnvironment.put(held.batch().environmentId(), entry);
    arrivalOrder.add(entry);
    fairOrder.add(entry);
  }

  HeldBatch takeBatch() {
    return takeFirst(fairExcessBytes <= 0);
  }

  /** Takes the next batch of the fair order, unless it exceeds {@code maxBytes}. */
  Optional<HeldBatch> takeSmallBatch(long maxBytes) {
    return isEmpty() || fairOrder.getFirst().held().batch().payload().length > maxBytes
        ? Optional.empty()
        : Optional.of(takeFirst(true));
  }

  private HeldBatch takeFirst(boolean isFairTurn) {
    Entry entry = isFairTurn ? fairOrder.getFirst() : arrivalOrder.getFirst();
    int byteCount = entry.held().batch().payload().length;
    fairExcessBytes += isFairTurn ? byteCount : -byteCount;
    if (isFairTurn) {
      virtualTime = entry.virtualEnd();
    }
    removeEntry(entry);
    return entry.held();
  }

  /** Returns the removed batches in the order of arrival. */
  List<HeldBatch> removeBatches(Predicate<HeldBatch> filter) {
    List<Entry> removed = arrivalOrder.stream().filter(entry -> filter.test(entry.held())).toList();
    removed.forEach(this::removeEntry);
    if (!removed.isEmpty()) {
      arrivalOrder.forEach(
          entry -> lastEntriesByEnvironment.put(entry.held().batch().environmentId(), entry));
    }
    return removed.stream().map(Entry::held).toList();
  }

  private void removeEntry(Entry entry) {
    arrivalOrder.remove(entry);
    fairOrder.remove(entry);
    lastEntriesByEnvironment.remove(entry.held().batch().environmentId(), entry);
  }
}
