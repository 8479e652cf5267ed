package dev.baton.block;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns of a block under construction, found by field name and type. Reusable. */
final class ColumnSet {
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  private SliceTable names = new SliceTable();
  private BlockEncoder encoder = new BlockEncoder();

  /** The first {@code columnCount} are in use, beginning with the system columns. */
  private ColumnBuilder[] pool = new ColumnBuilder[16];

  /** By name index: the head of the list of the field's columns. */
  private @Nullable ColumnBuilder[] columnsByName = new ColumnBuilder[16];

  /** By name index: the name that followed it last time. Rows mostly repeat their field order. */
  private int[] successors = new int[16];

  private int previousName;
  private int columnCount;
  private long bytesSinceCapacityCheck;

  ColumnSet() {
    addSystemColumns();
  }

  ColumnBuilder getColumn(int index) {
    return pool[index];
  }

  int columnCount() {
    return columnCount;
  }

  /** Returns the index of a field name; new names get consecutive indexes from 0. */
  int resolveName(byte[] name, int offset, int length) {
    int predicted = successors[previousName];
    if (predicted >= names.size() || !names.isEntryEqual(predicted, name, offset, length)) {
      predicted = internName(name, offset, length);
      successors[previousName] = predicted;
    }
    previousName = predicted;
    return predicted;
  }

  private int internName(byte[] name, int offset, int length) {
    int newIndex = names.size();
    int index = names.internText(name, offset, length);
    if (index == newIndex) {
      if (index == successors.length) {
        successors = Arrays.copyOf(successors, index * 2);
        columnsByName = Arrays.copyOf(columnsByName, index * 2);
      }
      columnsByName[index] = null;
    }
    return index;
  }

  ColumnBuilder resolveColumn(int nameIndex, ValueType type) {
    for (ColumnBuilder column = columnsByName[nameIndex]; column != null; column = column.sibling) {
      if (column.type == type) {
        return column;
      }
    }
    ColumnBuilder column = addColumn(type, nameIndex);
    column.sibling = columnsByName[nameIndex];
    columnsByName[nameIndex] = column;
    return column;
  }

  long estimateDecodedBytes() {
    long total = names.byteCount();
    for (int i = 0; i < columnCount; i++) {
      total += pool[i].estimateDecodedBytes();
    }
    return total;
  }

  byte[] encodeBlock(int rowCount) {
    return encoder.encodeBlock(this, names, rowCount);
  }

  /** Removes all fields and values, and frees the pooled arrays if they have grown large. */
  void clear() {
    bytesSinceCapacityCheck += estimateDecodedBytes();
    if (bytesSinceCapacityCheck > MAX_RETAINED_BYTES / 8) {
      bytesSinceCapacityCheck = 0;
      long capacityBytes =
          Arrays.stream(pool)
              .filter(Objects::nonNull)
              .mapToLong(ColumnBuilder::getCapacityBytes)
              .sum();
      if (capacityBytes + names.getCapacityBytes() > MAX_RETAINED_BYTES) {
        pool = new ColumnBuilder[16];
        columnsByName = new ColumnBuilder[16];
        successors = new int[16];
        names = new SliceTable();
        encoder = new BlockEncoder();
      }
    }
    names.clear();
    previousName = 0;
    columnCount = 0;
    addSystemColumns();
  }

  private void addSystemColumns() {
    for (ValueType type : BlockFormat.SYSTEM_COLUMN_TYPES) {
      addColumn(type, -1);
    }
  }

  private ColumnBuilder addColumn(ValueType type, int nameIndex) {
    if (columnCount == pool.length) {
      pool = Arrays.copyOf(pool, columnCount * 2);
    }
    if (pool[columnCount] == null) {
      pool[columnCount] = new ColumnBuilder();
    }
    ColumnBuilder column = pool[columnCount++];
    column.resetColumn(type, nameIndex);
    return column;
  }
}
