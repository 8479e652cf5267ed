package dev.baton.scan;

import dev.baton.block.Block;
import dev.baton.common.ConflictException;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.scan.aggregate.CalculationState;
import dev.baton.scan.aggregate.DerivedMetricException;
import dev.baton.scan.aggregate.StateEncoding;
import dev.baton.scan.metric.CellUnits;
import dev.baton.scan.metric.MetricMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mergeable state of a rule's calculation, weighted by sample rate. Its size is bounded, so it
 * cannot follow the series of a metric. Not thread-safe.
 */
public final class Aggregate {
  private static final byte VERSION = 1;

  /** Has the hash of the unit before the state. */
  private static final byte VERSION_WITH_UNIT = 2;

  private final Calculation calculation;
  private final CalculationState state;
  private @Nullable String refusal;
  private long stateBytes;

  public Aggregate(Calculation calculation) {
    this(calculation, MetricMode.STORED_VALUES);
  }

  public Aggregate(Calculation calculation, MetricMode mode) {
    this.calculation = calculation;
    this.state = new CalculationState(List.of(calculation), mode, bytes -> stateBytes += bytes);
    state.reserveCells(1);
  }

  /** Throws {@link InvalidInputException} if {@code calculation} can never have a value here. */
  public static void checkCalculation(Calculation calculation) {
    if (calculation.op() == CalculationOperator.HEATMAP) {
      throw new InvalidInputException(
          "calculations: op HEATMAP has no single value to compare with a threshold");
    }
    if (calculation.op() == CalculationOperator.RATE_SUM) {
      throw new InvalidInputException(
          "calculations: triggers do not support op RATE_SUM; use SUM of a delta counter, with the threshold multiplied by time_range");
    }
  }

  /** Explains why a rule has no value, given the message of a {@link DerivedMetricException}. */
  public static String describeDerivedMetric(ConflictException cause) {
    return "triggers do not support %s; they take AVG, MIN or MAX of a gauge or up-down counter, and with delta temporality SUM of a counter, or a histogram's .count, .sum or .max"
        .formatted(cause.getMessage());
  }

  public void addRows(Block block, RowSelection rows) {
    if (rows.size() == 0 || refusal != null) {
      return;
    }
    try {
      state.addRows(block, rows, rows.clearCells(), rows.readSampleRates(block));
    } catch (DerivedMetricException e) {
      refusal = describeDerivedMetric(e);
    } catch (InvalidInputException e) {
      refusal = e.getMessage();
    }
  }

  /** Adds the state of {@code other}, which has the same calculation. */
  public void merge(Aggregate other) {
    mergeBytes(other.toBytes());
  }

  /** Limits {@link #toBytes} to about 16 KiB, at the cost of percentiles of extreme magnitude. */
  public void trimState() {
    state.trimState(0);
  }

  /**
   * Returns a version byte, the state and any refusal, which release 0.1.0 does not read. The
   * record that stores it supplies the checksum.
   */
  public byte[] toBytes() {
    return StateEncoding.encodeState(output -> {
      int unitHash = state.units().getHash(0);
      output.write(unitHash == CellUnits.NONE ? VERSION : VERSION_WITH_UNIT);
      if (unitHash != CellUnits.NONE) {
        output.writeFixed32NoTag(unitHash);
      }
      state.writeCell(0, output);
      if (refusal != null) {
        output.writeStringNoTag(refusal);
      }
    });
  }

  /** Adds what {@link #toBytes} returned for the same calculation. */
  public void mergeBytes(byte[] bytes) {
    StateEncoding.decodeState(
        bytes,
        input -> {
          byte version = input.readRawByte();
          if (version == VERSION_WITH_UNIT) {
            state.units().addHash(0, input.readFixed32());
          } else if (version != VERSION) {
            throw new UnsupportedVersionException(
                "the state of " + calculation, "version " + version);
          }
          state.mergeCell(0, input);
          if (!input.isAtEnd()) {
            refusal = input.readString();
          }
        });
  }

  /** Returns the heap that the values take. */
  public long estimateBytes() {
    return stateBytes;
  }

  /** Returns the result, or null if no value was added, or for a heatmap or a refusal. */
  public @Nullable Number getValue() {
    return refusal == null && state.getResult(0, calculation.op()) instanceof Number number
        ? number
        : null;
  }

  /** Returns why the calculation has no right value for some of the added rows, or null. */
  public @Nullable String getRefusal() {
    return refusal;
  }

  /** Returns why {@link #getValue} cannot be compared with a threshold, or null if it can. */
  public @Nullable String findValueProblem() {
    return refusal != null ? refusal : state.findValueProblem(0);
  }
}
