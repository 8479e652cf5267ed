package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.Numbers;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** MIN or MAX. Integers and doubles have separate extremes, so that no integer is rounded. */
final class ExtremeAccumulator extends NumberAccumulator {
  private static final byte HAS_LONG = 1;
  private static final byte HAS_DOUBLE = 2;

  private final boolean isMaximum;
  private byte[] typeFlags = new byte[0];
  private long[] longs = new long[0];
  private double[] doubles = new double[0];

  ExtremeAccumulator(String field, boolean isMaximum) {
    super(field);
    this.isMaximum = isMaximum;
  }

  @Override
  void addLongs(ColumnValues values, int[] cells, long[] weights) {
    for (int i = 0; i < values.size(); i++) {
      addLong(cells[values.positions()[i]], values.longs()[i]);
    }
  }

  @Override
  void addDoubles(ColumnValues values, int[] cells, long[] weights) {
    for (int i = 0; i < values.size(); i++) {
      addDouble(cells[values.positions()[i]], values.doubles()[i]);
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    output.write(typeFlags[cell]);
    if ((typeFlags[cell] & HAS_LONG) != 0) {
      output.writeSInt64NoTag(longs[cell]);
    }
    if ((typeFlags[cell] & HAS_DOUBLE) != 0) {
      output.writeDoubleNoTag(doubles[cell]);
    }
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    byte flags = input.readRawByte();
    if ((flags & HAS_LONG) != 0) {
      addLong(cell, input.readSInt64());
    }
    if ((flags & HAS_DOUBLE) != 0) {
      addDouble(cell, input.readDouble());
    }
  }

  @Override
  @Nullable Object getResult(int cell, CalculationOperator op) {
    if (typeFlags[cell] == 0) {
      return null;
    }
    boolean isLongGreater = Numbers.compare(longs[cell], doubles[cell]) > 0;
    if (typeFlags[cell] == HAS_LONG
        || (typeFlags[cell] != HAS_DOUBLE && isLongGreater == isMaximum)) {
      return longs[cell];
    }
    return doubles[cell];
  }

  @Override
  int getCellBytes() {
    return 17;
  }

  @Override
  void resizeArrays(int length) {
    typeFlags = Arrays.copyOf(typeFlags, length);
    longs = Arrays.copyOf(longs, length);
    doubles = Arrays.copyOf(doubles, length);
  }

  private void addLong(int cell, long value) {
    if ((typeFlags[cell] & HAS_LONG) == 0
        || (isMaximum ? value > longs[cell] : value < longs[cell])) {
      typeFlags[cell] |= HAS_LONG;
      longs[cell] = value;
    }
  }

  private void addDouble(int cell, double value) {
    boolean isNewExtreme =
        (typeFlags[cell] & HAS_DOUBLE) == 0
            || (isMaximum ? value > doubles[cell] : value < doubles[cell]);
    if (isNewExtreme && Double.isFinite(value)) {
      typeFlags[cell] |= HAS_DOUBLE;
      doubles[cell] = value;
    }
  }
}
