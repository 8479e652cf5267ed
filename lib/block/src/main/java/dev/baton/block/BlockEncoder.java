package dev.baton.block;

/** Passes a {@link ColumnSet} to a {@link BlockWriter}. Reusable. */
final class BlockEncoder {
  final BlockWriter writer = new BlockWriter();
  private long[] scratch = new long[0];

  byte[] encodeBlock(ColumnSet columns, SliceTable names, int rowCount) {
    int storedCount = 0;
    for (int i = 0; i < columns.columnCount(); i++) {
      storedCount += isStored(columns.getColumn(i)) ? 1 : 0;
    }
    writer.beginBlock(rowCount, storedCount);
    for (int i = 0; i < columns.columnCount(); i++) {
      if (isStored(columns.getColumn(i))) {
        writeColumn(columns.getColumn(i), names, rowCount);
      }
    }
    return writer.finishBlock(columns.estimateDecodedBytes());
  }

  private static boolean isStored(ColumnBuilder column) {
    return column.valueCount > 0 || column.nameIndex < 0;
  }

  void writeColumn(ColumnBuilder column, SliceTable names, int rowCount) {
    int name = column.nameIndex;
    writer.beginColumn(
        column.type,
        names.bytes(),
        name < 0 ? 0 : names.getOffset(name),
        name < 0 ? 0 : names.getLength(name));
    if (column.valueCount < rowCount) {
      writeRows(column);
    }
    if (column.valueCount > 0) {
      writeValues(column);
    }
    writer.endColumn();
  }

  private void writeRows(ColumnBuilder column) {
    long[] gaps = reserveScratch(column.valueCount);
    int previousRow = -1;
    for (int i = 0; i < column.valueCount; i++) {
      int row = column.getRow(i);
      gaps[i] = (long) row - previousRow;
      previousRow = row;
    }
    writer.writeRows(new IntegerList(gaps, column.valueCount));
  }

  private void writeValues(ColumnBuilder column) {
    if (column.type.hasDictionary()) {
      SliceTable entries = column.dictionary.entries();
      writer.writeStrings(
          new IntegerList(column.values, column.valueCount),
          DictionaryEntries.ofTable(
              column.dictionary.form(), entries, reserveScratch(entries.size())));
    } else if (column.type == ValueType.DOUBLE) {
      long[] integers = reserveScratch(column.valueCount);
      int scale = DoubleCodec.encodeValues(column.values, column.valueCount, integers);
      writer.writeDoubles(new IntegerList(integers, column.valueCount), scale);
    } else {
      writer.writeNumbers(new IntegerList(column.values, column.valueCount));
    }
  }

  private long[] reserveScratch(int count) {
    if (scratch.length < count) {
      scratch = new long[count + count / 8];
    }
    return scratch;
  }
}
