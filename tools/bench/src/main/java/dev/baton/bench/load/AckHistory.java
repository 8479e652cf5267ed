package dev.baton.bench.load;

import dev.baton.bench.event.GeneratedBatch;
import dev.baton.bench.event.Outcome;
import dev.baton.bench.workload.GeneratedRule;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.SentBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Accumulates the acks of one environment, in constant space unless it is recorded. Thread-safe.
 */
final class AckHistory {
  private final int clockId;
  private final boolean isRecorded;
  private final long[] outcomeCounts;
  private final Map<Integer, LogPosition> lastAcks = new HashMap<>();
  private final Map<Long, SentBatch> batches = new HashMap<>();
  private long eventCount;
  private long fingerprintSum;

  AckHistory(int serviceCount, int clockId, boolean isRecorded) {
    this.clockId = clockId;
    this.isRecorded = isRecorded;
    outcomeCounts = new long[serviceCount * Outcome.COUNT];
  }

  /** Counts {@code batch}, once however often it is acked. */
  synchronized void addEvents(GeneratedBatch batch) {
    eventCount += batch.getEventCount();
    fingerprintSum += batch.fingerprintSum();
    for (short key : batch.outcomeKeys()) {
      if (key != GeneratedBatch.NO_OUTCOME) {
        outcomeCounts[key]++;
      }
    }
  }

  synchronized void addAck(
      GeneratedBatch batch, LogPosition position, long firstSentNs, long ackedNs) {
    lastAcks.merge(position.partition(), position, LogPosition::selectLater);
    if (isRecorded) {
      batches.put(
          batch.id(),
          batches
              .getOrDefault(
                  batch.id(),
                  new SentBatch(
                      batch.id(), batch.getEventCount(), clockId, firstSentNs, 0, List.of()))
              .withAck(position, ackedNs));
    }
  }

  synchronized LoadResult.Digest toDigest(int environmentIndex) {
    return new LoadResult.Digest(
        environmentIndex,
        eventCount,
        fingerprintSum,
        List.copyOf(lastAcks.values()),
        List.copyOf(batches.values()));
  }

  synchronized Map<String, Long> computeCounts(GeneratedRule rule) {
    return rule.computeCounts(outcomeCounts);
  }
}
