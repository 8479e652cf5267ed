package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate function for many cells, which are numbered from 0. Not thread-safe.
 */
abstract class Accumulator {
  /**
   * Adds the row at each position of {@code rows}, with that position's weight, to that position's
   * cell.
   */
  abstract void addRows(Block block, RowSelection rows, int[] cells, long[] weights);

  abstract void writeState(int cell, CodedOutputStream output) throws IOException;

  /** Adds to {@code cell} what {@link #writeState} wrote. */
  abstract void mergeState(int cell, CodedInputStream input) throws IOException;

  abstract @Nullable Object getResult(int cell, CalculationOperator op);

  void trimState(int cell) {}

  /** Returns the bytes of each cell in the arrays that {@link #resizeArrays} allocates. */
  abstract int getCellBytes();

  abstract void resizeArrays(int length);
}
