package dev.baton.scan.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;
import dev.baton.scan.ValueHashes;
import java.io.IOException;

/** COUNT_DISTINCT, which ignores weights. */
final class DistinctAccumulator extends Accumulator {

  private final CellObjects<DistinctCounter> counters =
      new CellObjects<>(new DistinctCounter[0], DistinctCounter::new);
  private final byte[] field;

  DistinctAccumulator(String field) {
    this.field = field.getBytes(UTF_8);
  }

  @Override
  public void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    for (Column column : block.findColumns(field)) {
      ColumnValues values = rows.readValues(column);
      long[] hashes = ValueHashes.hashValues(column, values);
      for (int i = 0; i < hashes.length; i++) {
        if (hashes[i] != ValueHashes.MISSING) {
          counters.getOrCreate(cells[values.positions()[i]]).addHash(hashes[i]);
        }
      }
    }
  }

  @Override
  public void writeState(int cell, CodedOutputStream output) throws IOException {
    counters.getOrCreate(cell).writeState(output);
  }

  @Override
  public void mergeState(int cell, CodedInputStream input) throws IOException {
    counters.getOrCreate(cell).mergeState(input);
  }

  @Override
  public Object getResult(int cell, CalculationOperator op) {
    return counters.getOrCreate(cell).getCount();
  }

  @Override
  public long estimateBytes() {
    return counters.estimateBytes(DistinctCounter::estimateBytes);
  }

  @Override
  void resizeArrays(int length) {
    counters.resizeArray(length);
  }
}
