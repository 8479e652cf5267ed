package dev.baton.query.grouping;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.scan.Calculation;
import dev.baton.scan.RowSelection;
import dev.baton.scan.aggregate.Accumulator;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The state of all of a query's calculations. Calculations that can share an accumulator do. */
final class AccumulatorSet {
  private static final long MIN_CELL_BYTES = 16;

  private final List<Accumulator> accumulators;
  private final Map<Calculation, Accumulator> accumulatorsByCalculation = new HashMap<>();

  AccumulatorSet(List<Calculation> calculations) {
    Map<Calculation, Accumulator> shared = new LinkedHashMap<>();
    for (Calculation calculation : calculations) {
      accumulatorsByCalculation.put(
          calculation,
          shared.computeIfAbsent(
              Accumulator.getSharedCalculation(calculation), Accumulator::create));
    }
    accumulators = List.copyOf(shared.values());
    reserveCells(1);
  }

  void reserveCells(int cellCount) {
    QueryMemoryPool.checkAllocation(MIN_CELL_BYTES * cellCount * accumulators.size());
    accumulators.forEach(accumulator -> accumulator.reserveCells(cellCount));
  }

  void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    accumulators.forEach(accumulator -> accumulator.addRows(block, rows, cells, weights));
  }

  void writeCells(int cellCount, CodedOutputStream output) throws IOException {
    for (Accumulator accumulator : accumulators) {
      for (int cell = 0; cell < cellCount; cell++) {
        accumulator.writeState(cell, output);
      }
    }
  }

  /** Adds each cell that {@link #writeCells} wrote to its entry in {@code targetCells}. */
  void mergeCells(int[] targetCells, CodedInputStream input) throws IOException {
    for (Accumulator accumulator : accumulators) {
      for (int cell : targetCells) {
        accumulator.mergeState(cell, input);
      }
    }
  }

  /** Returns the result of {@code calculation} as a function of the cell. */
  IntFunction<@Nullable Object> bindCalculation(Calculation calculation) {
    Accumulator accumulator = requireNonNull(accumulatorsByCalculation.get(calculation));
    return cell -> accumulator.getResult(cell, calculation.op());
  }

  long estimateBytes() {
    return accumulators.stream().mapToLong(Accumulator::estimateBytes).sum();
  }
}
