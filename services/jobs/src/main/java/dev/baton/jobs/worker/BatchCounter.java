package dev.baton.jobs.worker;

import dev.baton.block.Block;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.log.LoggedBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the batches of one partition, but defers an environment whose rules would delay the
 * others: from one of its batches to the end of the commit. Confined to its thread's loop.
 */
public final class BatchCounter {
  /** Rules up to this cost take about as long as reading the batch again would. */
  private static final long MAX_CHEAP_ROW_COST = 64;

  /** Exceeds the results of any one environment for one second. */
  private static final int MAX_COMMIT_BYTES = 12 << 20;

  private final WorkerThread thread;
  private final ResultBudget budget;
  private final long maxBatchCost;
  private final DeltaAccumulator accumulator;
  private final Map<Integer, Long> deferredSequences = new TreeMap<>();

  /** By environment ID, the last batch that threw an exception. */
  private final Map<Integer, Long> failedSequences = new HashMap<>();

  private volatile boolean canDefer;

  /**
   * A batch above {@code maxBatchCost} is always deferred; see {@link MeasurementPlan#exceedsCost}.
   */
  public BatchCounter(
      Map<Integer, MeasurementPlan> plansByEnvironmentId,
      WorkerThread thread,
      ResultBudget budget,
      long maxBatchCost) {
    this.thread = thread;
    this.budget = budget;
    this.maxBatchCost = maxBatchCost;
    accumulator =
        new DeltaAccumulator(plansByEnvironmentId, thread.rows(), budget, thread::chargeResults);
  }

  DeltaAccumulator accumulator() {
    return accumulator;
  }

  /** Callable from any thread. */
  void enableDeferral() {
    canDefer = true;
  }

  /**
   * After an exception, the results must be cleared. The batch is then deferred when it is added
   * again.
   */
  void addBatch(LoggedBatch logged, long ruleSetVersion) {
    int environmentId = logged.batch().environmentId();
    if (canDefer
        && ruleSetVersion > 0
        && logged.firstSequence() <= failedSequences.getOrDefault(environmentId, -1L)) {
      deferredSequences.putIfAbsent(environmentId, logged.firstSequence());
    }
    if (deferredSequences.containsKey(environmentId)) {
      return;
    }
    long startMs = thread.loop().monotonicMs();
    try {
      accumulator.addBatch(
          logged, ruleSetVersion, (plan, block) -> admitBatch(logged, plan, block));
    } catch (RuntimeException e) {
      failedSequences.put(environmentId, logged.firstSequence());
      throw e;
    }
    thread.chargeTime(environmentId, thread.loop().monotonicMs() - startMs);
  }

  /** Returns whether all further batches must wait for a commit, of this worker or of others. */
  boolean isFull() {
    return canDefer
        ? accumulator.getEncodedBytes() >= MAX_COMMIT_BYTES || !budget.hasSpace(0)
        : accumulator.isFull();
  }

  /** Returns and clears the first deferred sequence of each environment, or null for none. */
  @Nullable Map<Integer, Long> drainDeferredSequences() {
    Map<Integer, Long> drained =
        deferredSequences.isEmpty() ? null : new TreeMap<>(deferredSequences);
    deferredSequences.clear();
    return drained;
  }

  void clear() {
    accumulator.clear();
    deferredSequences.clear();
  }

  private boolean admitBatch(LoggedBatch logged, MeasurementPlan plan, Block block) {
    int environmentId = logged.batch().environmentId();
    boolean hasResources =
        thread.hasTimeLeft(environmentId)
            && accumulator.getEncodedBytes() < DeltaAccumulator.MAX_ENCODED_BYTES
            && budget.hasSpace(DeltaAccumulator.MAX_ENCODED_BYTES);
    if (canDefer
        && plan.maxRowCost() > MAX_CHEAP_ROW_COST
        && (!hasResources || plan.exceedsCost(block, maxBatchCost))) {
      deferredSequences.put(environmentId, logged.firstSequence());
      return false;
    }
    return true;
  }
}
