package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate function for many cells, which are numbered from 0. Not thread-safe.
 */
public abstract class Accumulator {
  private int capacity;

  Accumulator() {}

  public static Accumulator create(Calculation calculation) {
    String field = Objects.requireNonNullElse(calculation.column(), "");
    return switch (getSharedCalculation(calculation).op()) {
      case COUNT -> new CountAccumulator();
      case SUM -> new SumAccumulator(field);
      case MIN, MAX -> new ExtremeAccumulator(field, calculation.op() == CalculationOperator.MAX);
      case COUNT_DISTINCT -> new DistinctAccumulator(field);
      default -> new DistributionAccumulator(field);
    };
  }

  /**
   * Returns one representative of all calculations that an accumulator for {@code calculation} can
   * answer.
   */
  public static Calculation getSharedCalculation(Calculation calculation) {
    if (calculation.op().permille() > 0) {
      return new Calculation(CalculationOperator.HEATMAP, calculation.column());
    }
    return calculation.op() == CalculationOperator.AVG
        ? new Calculation(CalculationOperator.SUM, calculation.column())
        : calculation;
  }

  /** Makes the cells below {@code cellCount} usable. */
  public final void reserveCells(int cellCount) {
    if (cellCount > capacity) {
      capacity = Math.max(cellCount, capacity + capacity / 2);
      resizeArrays(capacity);
    }
  }

  /**
   * Adds the row at each position of {@code rows}, with that position's weight, to that position's
   * cell.
   */
  public abstract void addRows(Block block, RowSelection rows, int[] cells, long[] weights);

  public abstract void writeState(int cell, CodedOutputStream output) throws IOException;

  /** Adds to {@code cell} what {@link #writeState} wrote. */
  public abstract void mergeState(int cell, CodedInputStream input) throws IOException;

  /**
   * Returns a {@code Long}, a {@code Double}, a list of {@link HeatmapBucket}, or null for no
   * value.
   */
  public abstract @Nullable Object getResult(int cell, CalculationOperator op);

  /** Limits the encoded state of {@code cell} to about 16 KiB. Only a histogram can exceed that. */
  public void trimState(int cell) {}

  public abstract long estimateBytes();

  abstract void resizeArrays(int length);
}
