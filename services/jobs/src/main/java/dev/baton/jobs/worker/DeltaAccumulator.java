package dev.baton.jobs.worker;

import dev.baton.block.Block;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.jobs.rule.PartialAggregate;
import dev.baton.jobs.state.Deltas;
import dev.baton.log.LoggedBatch;
import dev.baton.scan.RowSelection;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** A worker's results since its last commit. Not thread-safe. */
public final class DeltaAccumulator {
  static final int MAX_ENCODED_BYTES = 1 << 20;

  /** Learns how many bytes of results an environment has added. */
  public interface ResultListener {
    void onResults(int environmentId, int byteCount);
  }

  private record Subtotals(int environmentId, PartialAggregate[] byMeasurement) {}

  private final Map<Integer, MeasurementPlan> plansByEnvironmentId;
  private final RowSelection rows;
  private final ResultBudget budget;
  private final ResultListener listener;

  /** The subtotals of {@link #currentSecond}. Earlier ones are in {@link #encodedDeltas}. */
  private final Map<MeasurementPlan, Subtotals> subtotalsByPlan = new LinkedHashMap<>();

  private ByteArrayOutputStream encodedDeltas = new ByteArrayOutputStream();
  private long currentSecond;
  private long decodedBytes;
  private int unreleasedDrainedBytes;
  private int lastDrainedBytes;

  /** {@code rows} is scratch space, which the accumulators of one thread share. */
  public DeltaAccumulator(
      Map<Integer, MeasurementPlan> plansByEnvironmentId,
      RowSelection rows,
      ResultBudget budget,
      ResultListener listener) {
    this.plansByEnvironmentId = plansByEnvironmentId;
    this.rows = rows;
    this.budget = budget;
    this.listener = listener;
  }

  /**
   * Applies the rules of {@code ruleSetVersion}, unless {@code isAdmitted} refuses. The block of an
   * environment without rules is not opened.
   */
  public void addBatch(
      LoggedBatch logged, long ruleSetVersion, BiPredicate<MeasurementPlan, Block> isAdmitted) {
    int environmentId = logged.batch().environmentId();
    MeasurementPlan plan = plansByEnvironmentId.get(environmentId);
    if (plan == null || !plan.appliesTo(ruleSetVersion)) {
      return;
    }
    Block block = Block.open(logged.batch().payload());
    if (!isAdmitted.test(plan, block)) {
      return;
    }
    long second = logged.appendTimeMs() / 1000;
    if (second != currentSecond) {
      encodeSubtotals();
      currentSecond = second;
    }
    Subtotals subtotals =
        subtotalsByPlan.computeIfAbsent(
            plan, _ -> new Subtotals(environmentId, new PartialAggregate[plan.measurementCount()]));
    plan.measureBlock(
        block,
        number -> number <= ruleSetVersion && isRetained(environmentId, plan, number),
        rows,
        subtotals.byMeasurement(),
        this::addDecodedBytes);
  }

  int getEncodedBytes() {
    return encodedDeltas.size();
  }

  /**
   * Returns whether more batches like the last ones must wait for a commit, of this worker or of
   * others.
   */
  boolean isFull() {
    return encodedDeltas.size() >= MAX_ENCODED_BYTES
        || !budget.hasSpace(Math.max(encodedDeltas.size(), lastDrainedBytes));
  }

  /**
   * Returns the encoded results, and clears them. They use the budget until {@link
   * #releaseDrainedDeltas}.
   */
  public byte[] drainDeltas() {
    encodeSubtotals();
    byte[] deltas = encodedDeltas.toByteArray();
    encodedDeltas = new ByteArrayOutputStream();
    unreleasedDrainedBytes += deltas.length;
    if (deltas.length > 0) {
      lastDrainedBytes = deltas.length;
    }
    return deltas;
  }

  void releaseDrainedDeltas() {
    budget.releaseBytes(unreleasedDrainedBytes);
    unreleasedDrainedBytes = 0;
  }

  void clear() {
    subtotalsByPlan.clear();
    var _ = drainDeltas();
    releaseDrainedDeltas();
  }

  /**
   * Ends a series of batches. Decoded subtotals are several times larger, and outside the budget.
   */
  void encodeSubtotals() {
    flushSubtotals();
    subtotalsByPlan.clear();
  }

  /** One batch can take minutes, and deleting its rules must end that. */
  private boolean isRetained(int environmentId, MeasurementPlan plan, long measurementNumber) {
    MeasurementPlan current = plansByEnvironmentId.get(environmentId);
    return plan.equals(current) || (current != null && current.hasMeasurement(measurementNumber));
  }

  private void addDecodedBytes(long byteCount) {
    decodedBytes += byteCount;
    if (decodedBytes > budget.getMaxDecodedBytes()) {
      flushSubtotals();
    }
  }

  private void flushSubtotals() {
    subtotalsByPlan.forEach((plan, subtotals) -> {
      PartialAggregate[] decoded = subtotals.byMeasurement();
      List<Deltas.Delta> deltas = new ArrayList<>();
      for (int index = 0; index < decoded.length; index++) {
        if (decoded[index] != null) {
          deltas.add(
              new Deltas.Delta(
                  plan.getMeasurementNumber(index), currentSecond, decoded[index].toSubtotal()));
        }
      }
      Arrays.fill(decoded, null);
      byte[] encoded = Deltas.encodeDeltas(deltas);
      budget.acquireBytes(encoded.length);
      encodedDeltas.writeBytes(encoded);
      listener.onResults(subtotals.environmentId(), encoded.length);
    });
    decodedBytes = 0;
  }
}
