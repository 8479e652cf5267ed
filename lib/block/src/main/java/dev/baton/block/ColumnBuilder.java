package dev.baton.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column in row order, each as a long: an integer, the bits of a double, or a
 * dictionary code. Instances are pooled, and keep their arrays from one block to the next.
 */
final class ColumnBuilder {
  /** The approximate heap size of an empty column with its field and dictionary. */
  static final int OVERHEAD_BYTES = 500;

  final DictionaryBuilder dictionary = new DictionaryBuilder();

  ValueType type = ValueType.LONG;
  int nameIndex;

  /** Another column of the same field. */
  @Nullable ColumnBuilder sibling;

  long[] values = new long[2];
  int valueCount;

  /** The row of each value from index {@code denseCount} on. */
  private int[] rows = new int[0];

  /** The length of the prefix in which a value's index is its row. */
  private int denseCount;

  void resetColumn(ValueType type, int nameIndex) {
    this.type = type;
    this.nameIndex = nameIndex;
    sibling = null;
    valueCount = 0;
    denseCount = 0;
    dictionary.entries().clear();
  }

  @Nullable ColumnBuilder findSibling(ValueType siblingType) {
    return sibling == null || sibling.type == siblingType
        ? sibling
        : sibling.findSibling(siblingType);
  }

  int getRow(int index) {
    return index < denseCount ? index : rows[index];
  }

  void appendValue(int row, long value) {
    int index = valueCount;
    if (index == values.length) {
      reserveValues(1);
    }
    values[index] = value;
    valueCount = index + 1;
    if (row == index) {
      denseCount = index + 1;
    } else {
      reserveRows()[index] = row;
    }
  }

  void removeLastValue() {
    valueCount--;
    denseCount = Math.min(denseCount, valueCount);
  }

  void appendRun(int firstRow, int count, long value) {
    Arrays.fill(reserveValues(count), valueCount, valueCount + count, value);
    commitConsecutiveRows(firstRow, count);
  }

  /** Returns {@link #values} with space for {@code count} more, which a commit method then adds. */
  private long[] reserveValues(int count) {
    if (values.length - valueCount < count) {
      values =
          Arrays.copyOf(
              values, Math.max(valueCount + count, values.length + values.length / 2 + 4));
    }
    return values;
  }

  private void commitConsecutiveRows(int firstRow, int count) {
    if (firstRow == valueCount) {
      denseCount += count;
    } else {
      int[] target = reserveRows();
      for (int i = 0; i < count; i++) {
        target[valueCount + i] = firstRow + i;
      }
    }
    valueCount += count;
  }

  long estimateDecodedBytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * valueCount
        + (long) Integer.BYTES * (valueCount - denseCount)
        + dictionary.entries().byteCount();
  }

  long getCapacityBytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * values.length
        + (long) Integer.BYTES * rows.length
        + dictionary.entries().getCapacityBytes();
  }

  private int[] reserveRows() {
    if (rows.length < values.length) {
      rows = Arrays.copyOf(rows, values.length);
    }
    return rows;
  }
}
