package dev.baton.scan.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;

/** An aggregate of a field's finite numbers and numeric text, which ignores its other values. */
abstract class NumberAccumulator extends Accumulator {
  private final byte[] field;

  NumberAccumulator(String field) {
    this.field = field.getBytes(UTF_8);
  }

  @Override
  final void addRows(Block block, RowSelection rows, int[] cells, long[] weights) {
    rows.readNumbers(
        block,
        field,
        values -> addLongs(values, cells, weights),
        values -> addDoubles(values, cells, weights));
  }

  abstract void addLongs(ColumnValues values, int[] cells, long[] weights);

  abstract void addDoubles(ColumnValues values, int[] cells, long[] weights);
}
