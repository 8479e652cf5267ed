package dev.baton.block;

import java.util.Arrays;
import java.util.Objects;

/** The columns of a block under construction, and their names. Reusable. */
final class ColumnSet {
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  private FieldNames names = new FieldNames();
  private BlockEncoder encoder = new BlockEncoder();

  /** The first {@code columnCount} are in use, beginning with the system columns. */
  private ColumnBuilder[] pool = new ColumnBuilder[16];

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

  FieldNames names() {
    return names;
  }

  long estimateDecodedBytes() {
    long total = names.table().byteCount();
    for (int i = 0; i < columnCount; i++) {
      total += pool[i].estimateDecodedBytes();
    }
    return total;
  }

  byte[] encodeBlock(int rowCount) {
    return encoder.encodeBlock(this, names.table(), rowCount);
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
      if (capacityBytes + names.table().getCapacityBytes() > MAX_RETAINED_BYTES) {
        pool = new ColumnBuilder[16];

        names = new FieldNames();
        encoder = new BlockEncoder();
      }
    }
    names.clear();

    columnCount = 0;
    addSystemColumns();
  }

  private void addSystemColumns() {
    for (ValueType type : BlockFormat.SYSTEM_COLUMN_TYPES) {
      addColumn(type, -1);
    }
  }

  ColumnBuilder addColumn(ValueType type, int nameIndex) {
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
