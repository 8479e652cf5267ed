package dev.baton.jobs.worker;

import dev.baton.block.Block;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.jobs.rule.PartialAggregate;
import dev.baton.jobs.state.Deltas;
import dev.baton.log.LoggedBatch;
import dev.baton.scan.RowSelection;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A worker's results since its last commit. Not thread-safe. */
public final class DeltaAccumulator {
  private static final int MAX_ENCODED_BYTES = 1 << 20;

  private final Map<Integer, MeasurementPlan> plansByEnvironmentId;
  private final RowSelection rows;
  private final ResultBudget budget;

  /** The tallies of {@link #currentSecond}. Earlier ones are in {@link #encodedDeltas}. */
  private final Map<MeasurementPlan, PartialAggregate[]> talliesByPlan = new LinkedHashMap<>();

  private ByteArrayOutputStream encodedDeltas = new ByteArrayOutputStream();
  private long currentSecond;
  private int unreleasedDrainedBytes;
  private int lastDrainedBytes;

  /** {@code rows} is scratch space, which the accumulators of one thread share. */
  public DeltaAccumulator(
      Map<Integer, MeasurementPlan> plansByEnvironmentId, RowSelection rows, ResultBudget budget) {
    this.plansByEnvironmentId = plansByEnvironmentId;
    this.rows = rows;
    this.budget = budget;
  }

  /**
   * Applies the rules of {@code ruleSetVersion}. The block of an environment without rules is not
   * opened.
   */
  public void addBatch(LoggedBatch logged, long ruleSetVersion) {
    MeasurementPlan plan = plansByEnvironmentId.get(logged.batch().environmentId());
    if (plan != null) {
      long second = logged.appendTimeMs() / 1000;
      if (second != currentSecond) {
        encodeTallies();
        currentSecond = second;
      }
      PartialAggregate[] tallies =
          talliesByPlan.computeIfAbsent(plan, _ -> new PartialAggregate[plan.measurementCount()]);
      plan.measureBlock(Block.open(logged.batch().payload()), ruleSetVersion, rows, tallies);
    }
  }

  /** Returns whether more batches must wait for a commit, of this worker or of others. */
  boolean isFull() {
    return encodedDeltas.size() >= MAX_ENCODED_BYTES
        || !budget.hasSpace(Math.max(encodedDeltas.size(), lastDrainedBytes));
  }

  /**
   * Returns the encoded results, and clears them. They use the budget until {@link
   * #releaseDrainedDeltas}.
   */
  public byte[] drainDeltas() {
    encodeTallies();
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
    var _ = drainDeltas();
    releaseDrainedDeltas();
  }

  /** Ends a series of batches. Decoded tallies are several times larger, and outside the budget. */
  void encodeTallies() {
    if (talliesByPlan.isEmpty()) {
      return;
    }
    List<Deltas.Delta> deltas = new ArrayList<>();
    talliesByPlan.forEach((plan, tallies) -> {
      for (int index = 0; index < tallies.length; index++) {
        if (tallies[index] != null) {
          deltas.add(
              new Deltas.Delta(plan.getMeasurementNumber(index), currentSecond, tallies[index]));
        }
      }
    });
    byte[] encoded = Deltas.encodeDeltas(deltas);
    budget.acquireBytes(encoded.length);
    encodedDeltas.writeBytes(encoded);
    talliesByPlan.clear();
  }
}
