package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.util.Arrays;

/** COUNT. */
final class CountAccumulator extends Accumulator {
  private long[] counts = new long[0];

  @Override
  void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    for (int position = 0; position < rows.size(); position++) {
      counts[cells[position]] += weights[position];
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    output.writeUInt64NoTag(counts[cell]);
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    counts[cell] += input.readUInt64();
  }

  @Override
  Object getResult(int cell, CalculationOperator op) {
    return counts[cell];
  }

  @Override
  int getCellBytes() {
    return 8;
  }

  @Override
  void resizeArrays(int length) {
    counts = Arrays.copyOf(counts, length);
  }
}
