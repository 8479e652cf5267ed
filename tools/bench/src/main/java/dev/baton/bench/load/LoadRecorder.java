package dev.baton.bench.load;

import dev.baton.bench.event.GeneratedBatch;
import dev.baton.bench.workload.WorkloadModel;
import dev.baton.verify.history.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The statistics and ledgers of one generator. Times count from the start of the load. Thread-safe.
 */
final class LoadRecorder {
  private static final int MAX_FAILURE_COUNT = 5;

  private final WorkloadModel model;
  private final List<AckHistory> ledgers;
  private final Timeline ackLatency = new Timeline();
  private final Map<Integer, Long> ackedBySecond = new TreeMap<>();
  private final Map<Integer, Long> offeredBySecond = new TreeMap<>();
  private final List<String> failures = new ArrayList<>();
  private long eventCount;
  private long batchCount;
  private long byteCount;
  private long resentCount;
  private long refusedCount;
  private long unansweredCount;
  private long failedCount;
  private long otherTenantFailureCount;
  private long maxSendDelayNs;
  private long maxHoldNs;

  LoadRecorder(WorkloadModel model, LoadPlan plan) {
    this.model = model;
    ledgers =
        IntStream.range(0, plan.environments().size())
            .mapToObj(index ->
                new AckHistory(
                    model.getServices(index).size(),
                    plan.generatorIndex(),
                    plan.recordedEnvironments().contains(index)))
            .toList();
  }

  synchronized void recordSend(Delivery delivery, long nowNs) {
    offeredBySecond.merge(
        toSecond(delivery.dueNs()), (long) delivery.request().batch().getEventCount(), Long::sum);
    maxSendDelayNs = Math.max(maxSendDelayNs, nowNs - delivery.dueNs());
  }

  synchronized void recordAck(Delivery delivery, LogPosition position, long nowNs) {
    GeneratedBatch batch = delivery.request().batch();
    AckHistory ledger = ledgers.get(delivery.environmentIndex());
    ledger.addAck(batch, position, delivery.dueNs(), nowNs);
    if (delivery.isResend()) {
      resentCount++;
      return;
    }
    ledger.addEvents(batch);
    ackLatency.addSample(delivery.dueNs(), nowNs);
    ackedBySecond.merge(toSecond(nowNs), (long) batch.getEventCount(), Long::sum);
    eventCount += batch.getEventCount();
    byteCount += batch.body().length;
    batchCount++;
  }

  synchronized void recordHold(long holdNs) {
    maxHoldNs = Math.max(maxHoldNs, holdNs);
  }

  synchronized void recordRefusal(Delivery delivery) {
    countFailedAttempt(delivery);
    refusedCount++;
  }

  synchronized void recordMissingAnswer(Delivery delivery) {
    countFailedAttempt(delivery);
    unansweredCount++;
  }

  synchronized void recordRejection(Delivery delivery, String description) {
    countFailedAttempt(delivery);
    recordFailures(1, description);
  }

  synchronized void recordFailures(long count, String description) {
    failedCount += count;
    if (failures.size() < MAX_FAILURE_COUNT) {
      failures.add(description);
    }
  }

  synchronized LoadResult.Counts getCounts() {
    return new LoadResult.Counts(
        eventCount,
        batchCount,
        byteCount,
        resentCount,
        refusedCount,
        unansweredCount,
        failedCount,
        otherTenantFailureCount,
        TimeUnit.NANOSECONDS.toMillis(maxSendDelayNs),
        TimeUnit.NANOSECONDS.toMillis(maxHoldNs));
  }

  synchronized LoadResult toResult() {
    return new LoadResult(
        getCounts(),
        ackLatency,
        Map.copyOf(ackedBySecond),
        Map.copyOf(offeredBySecond),
        IntStream.range(0, ledgers.size())
            .mapToObj(index -> ledgers.get(index).toDigest(index))
            .toList(),
        model.getRules().stream()
            .map(rule -> ledgers.get(rule.environmentIndex()).computeCounts(rule))
            .toList(),
        List.copyOf(failures));
  }

  private void countFailedAttempt(Delivery delivery) {
    if (!model.isInIncident(delivery.environmentIndex())) {
      otherTenantFailureCount++;
    }
  }

  private static int toSecond(long timeNs) {
    return (int) TimeUnit.NANOSECONDS.toSeconds(timeNs);
  }
}
