package dev.baton.block;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Encodes some rows of a block as a new block, which keeps no value or field name of the others.
 */
public final class BlockSubset {
  private BlockSubset() {}

  /**
   * Returns a block of {@code selectedRows}, which is not empty. It decodes one column at a time.
   */
  public static byte[] encodeRows(Block block, BitSet selectedRows) {
    int[] targetRows = new int[block.rowCount()];
    int rowCount = 0;
    for (int row = 0; row < targetRows.length; row++) {
      targetRows[row] = selectedRows.get(row) ? rowCount++ : -1;
    }
    int[] columnIndexes =
        IntStream.range(0, block.columnCount())
            .filter(index ->
                index < BlockFormat.SYSTEM_COLUMN_COUNT
                    || Arrays.stream(block.getColumn(index).readRows()).anyMatch(selectedRows::get))
            .toArray();

    BlockEncoder encoder = new BlockEncoder();
    SliceTable names = new SliceTable();
    ColumnBuilder target = new ColumnBuilder();
    long decodedBytes = 0;
    encoder.writer.beginBlock(rowCount, columnIndexes.length);
    for (int index : columnIndexes) {
      Column source = block.getColumn(index);
      target.resetColumn(
          source.type(),
          index < BlockFormat.SYSTEM_COLUMN_COUNT
              ? -1
              : names.internBytes(source.nameBytes, source.nameOffset, source.nameLength));
      if (source.valueCount() > 0) {
        copyValues(source, targetRows, target);
      }
      decodedBytes += target.estimateDecodedBytes();
      encoder.writeColumn(target, names, rowCount);
    }
    return encoder.writer.finishBlock(decodedBytes);
  }

  private static void copyValues(Column source, int[] targetRows, ColumnBuilder target) {
    int[] rows = source.readRows();
    long[] values = source.readLongs();
    StringDictionary dictionary = source.type().hasDictionary() ? source.readDictionary() : null;
    for (int index = 0; index < rows.length; index++) {
      if (targetRows[rows[index]] < 0) {
        continue;
      }
      long value = values[index];
      if (dictionary != null) {
        int code = (int) value;
        value =
            target.dictionary.internText(
                dictionary.getUtf8Bytes(),
                dictionary.getUtf8Offset(code),
                dictionary.getUtf8Length(code));
      } else if (source.type() == ValueType.DOUBLE) {
        value = Double.doubleToRawLongBits(DoubleCodec.decodeValue(value, source.scale()));
      }
      target.appendValue(targetRows[rows[index]], value);
    }
  }
}
