package dev.baton.verify.check;

import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.StoredEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Answers questions about any prefix of an environment's events in one partition, in logarithmic
 * time.
 */
final class PartitionPrefixes {
  private final List<StoredEvent> events;
  private final long[] sequences;
  private final long[] prefixSums;
  private final long[] suffixFirstAckNs;

  PartitionPrefixes(List<StoredEvent> events, Map<Long, Long> ackedNsByBatch) {
    this.events = events;
    sequences = events.stream().mapToLong(StoredEvent::sequence).toArray();
    prefixSums = new long[events.size() + 1];
    for (int i = 0; i < events.size(); i++) {
      prefixSums[i + 1] = prefixSums[i] + events.get(i).fingerprint();
    }
    suffixFirstAckNs = new long[events.size() + 1];
    suffixFirstAckNs[events.size()] = Long.MAX_VALUE;
    for (int i = events.size() - 1; i >= 0; i--) {
      long ackedNs =
          ackedNsByBatch.getOrDefault(EventIdentity.getBatchId(events.get(i).id()), Long.MAX_VALUE);
      suffixFirstAckNs[i] = Math.min(suffixFirstAckNs[i + 1], ackedNs);
    }
  }

  int countEventsBelow(long sequence) {
    int index = Arrays.binarySearch(sequences, sequence);
    return index >= 0 ? index : -index - 1;
  }

  long sumFingerprints(int prefixLength) {
    return prefixSums[prefixLength];
  }

  /** Returns when the first of the events outside the prefix was acked. */
  OptionalLong findFirstAckAfter(int prefixLength) {
    long ackedNs = suffixFirstAckNs[prefixLength];
    return ackedNs == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(ackedNs);
  }

  /** Returns whether exactly the events of the prefix have a position below {@code end}. */
  boolean isBoundedBy(int prefixLength, LogPosition end) {
    return (prefixLength == 0 || events.get(prefixLength - 1).position().isBefore(end))
        && (prefixLength == events.size() || !events.get(prefixLength).position().isBefore(end));
  }

  boolean endsInsideBatch(int prefixLength) {
    return prefixLength < events.size()
        && EventIdentity.getIndex(events.get(prefixLength).id()) != 0;
  }
}
