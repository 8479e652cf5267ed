package dev.baton.block;

import java.util.Arrays;

/**
 * Numbers the field names of a block consecutively from 0. Rows mostly repeat their field order, so
 * a name is first compared with the one that followed its predecessor last time. Reusable.
 */
final class FieldNames {
  private static final int PREFIX_BYTES = 4 * Long.BYTES;

  /** The start of a name as four words, so that comparing it needs no loop. */
  private static final class Prefix {
    long word0;
    long word1;
    long word2;
    long word3;
    long mask0;
    long mask1;
    long mask2;
    long mask3;
    int nameLength;
    int successor;

    void copyName(byte[] bytes, int offset, int length) {
      nameLength = length;
      mask0 = Bytes.computeMask(length);
      mask1 = Bytes.computeMask(length - 8);
      mask2 = Bytes.computeMask(length - 16);
      mask3 = Bytes.computeMask(length - 24);
      word0 = Bytes.getLong(bytes, offset);
      word1 = Bytes.getLong(bytes, offset + Math.min(8, length));
      word2 = Bytes.getLong(bytes, offset + Math.min(16, length));
      word3 = Bytes.getLong(bytes, offset + Math.min(24, length));
    }

    boolean isAt(byte[] bytes, int offset) {
      return (((Bytes.getLong(bytes, offset) ^ word0) & mask0)
              | ((Bytes.getLong(bytes, offset + 8) ^ word1) & mask1)
              | ((Bytes.getLong(bytes, offset + 16) ^ word2) & mask2)
              | ((Bytes.getLong(bytes, offset + 24) ^ word3) & mask3))
          == 0;
    }
  }

  private final SliceTable table = new SliceTable();
  private Prefix[] prefixes = {new Prefix()};
  private int previousIndex;
  private int predictedIndex;

  SliceTable table() {
    return table;
  }

  void clear() {
    table.clear();
    previousIndex = 0;
  }

  int resolveName(byte[] source, int offset, int length) {
    if (matchPredictedName(source, offset) != length) {
      predictedIndex = internName(source, offset, length);
      prefixes[previousIndex].successor = predictedIndex;
    }
    return takePredictedName();
  }

  /** Returns the length of the predicted name if it begins at {@code offset}, or else -1. */
  int matchPredictedName(byte[] source, int offset) {
    Prefix prefix = prefixes[predictedIndex];
    int length = prefix.nameLength;
    if (predictedIndex >= table.size()) {
      return -1;
    }
    boolean isMatch =
        (length <= PREFIX_BYTES && offset <= source.length - PREFIX_BYTES)
            ? prefix.isAt(source, offset)
            : (length <= source.length - offset
                && table.isEntryEqual(predictedIndex, source, offset, length));
    return isMatch ? length : -1;
  }

  /** Returns the index of the predicted name, and predicts its successor. */
  int takePredictedName() {
    previousIndex = predictedIndex;
    predictedIndex = prefixes[previousIndex].successor;
    return previousIndex;
  }

  private int internName(byte[] source, int offset, int length) {
    int newIndex = table.size();
    int index = table.internText(source, offset, length);
    if (index == newIndex) {
      if (index == prefixes.length) {
        prefixes = Arrays.copyOf(prefixes, index * 2);
      }
      if (prefixes[index] == null) {
        prefixes[index] = new Prefix();
      }
      prefixes[index].copyName(table.bytes(), table.getOffset(index), table.getLength(index));
    }
    return index;
  }
}
