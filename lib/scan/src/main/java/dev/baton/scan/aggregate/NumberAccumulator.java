package dev.baton.scan.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.ValueType;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;

/** An aggregate of a field's finite numbers, which ignores its other values. */
abstract class NumberAccumulator extends Accumulator {
  private final byte[] field;

  NumberAccumulator(String field) {
    this.field = field.getBytes(UTF_8);
  }

  @Override
  public final void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    for (Column column : block.findColumns(field)) {
      if (column.type() == ValueType.LONG) {
        addLongs(rows.readValues(column), cells, weights);
      } else if (column.type() == ValueType.DOUBLE) {
        addDoubles(rows.readValues(column), cells, weights);
      }
    }
  }

  abstract void addLongs(ColumnValues values, int[] cells, long[] weights);

  abstract void addDoubles(ColumnValues values, int[] cells, long[] weights);
}
