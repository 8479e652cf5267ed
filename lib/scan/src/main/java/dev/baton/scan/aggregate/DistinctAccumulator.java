package dev.baton.scan.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import dev.baton.scan.ValueHashes;
import java.io.IOException;

/** COUNT_DISTINCT, which ignores weights. */
final class DistinctAccumulator extends Accumulator {

  private final CellSketches<DistinctCounter> counters;
  private final byte[] field;

  DistinctAccumulator(String field, MemoryMeter memory) {
    this.counters =
        new CellSketches<>(
            new DistinctCounter[0], DistinctCounter::new, DistinctCounter.EMPTY_BYTES, memory);
    this.field = field.getBytes(UTF_8);
  }

  @Override
  void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    for (Column column : block.findColumns(field)) {
      ColumnValues values = rows.readValues(column);
      long[] hashes = ValueHashes.hashValues(column, values);
      for (int i = 0; i < hashes.length; i++) {
        if (hashes[i] != ValueHashes.MISSING) {
          counters.addSample(cells[values.positions()[i]], hashes[i], 1);
        }
      }
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    counters.readSketch(cell).writeState(output);
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    long hashCount = input.readSInt64();
    for (long index = 0; index < hashCount; index++) {
      counters.addSample(cell, input.readFixed64(), 1);
    }
    if (hashCount < 0) {
      counters.getOrCreate(cell).mergeSketch(input);
    }
  }

  @Override
  Object getResult(int cell, CalculationOperator op) {
    return counters.readSketch(cell).getCount();
  }

  @Override
  int getCellBytes() {
    return CellSketches.CELL_BYTES;
  }

  @Override
  void resizeArrays(int length) {
    counters.resizeArrays(length);
  }
}
