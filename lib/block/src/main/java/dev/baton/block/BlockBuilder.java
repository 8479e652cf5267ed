package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Transposes rows into one block, with no object per row or value. Reusable; not thread-safe.
 *
 * <pre>{@code
 * builder.reset();
 * builder.setDataset(body, offset, length);
 * builder.pushScope();                      // puts outside a row apply to the scope's later rows
 * builder.putString(builder.resolveField(key), body, offset, length);
 * builder.beginRow();
 * builder.setTimeNs(timeNs);
 * builder.putLong(builder.resolveField(body, keyOffset, keyLength), 200);
 * builder.endRow();
 * builder.popScope();
 * byte[] block = builder.build();
 * }</pre>
 *
 * <p>The last put of a field wins, whatever its type; a row overrides its scopes, and an inner
 * scope an outer one. Slices are copied during the call, and invalid UTF-8 in them becomes U+FFFD.
 * The limits bound the memory of every later reader; past one, a call throws {@link
 * BlockLimitException}, and the builder needs a {@link #reset()}.
 */
public final class BlockBuilder {
  public static final int MAX_ROW_COUNT = 4_000_000;

  /** The limit on field values, in which a scope's value counts once for each of its rows. */
  public static final int MAX_VALUE_COUNT = 12_000_000;

  /** The limit on distinct pairs of field name and type. */
  public static final int MAX_COLUMN_COUNT = 250_000;

  /** Decoders resolve some names in advance, which count only if they get a value. */
  private static final int MAX_UNUSED_FIELD_COUNT = 64;

  private static final int MAX_RETAINED_FIELD_COUNT = 4096;

  private final ColumnSet columns = new ColumnSet();
  private final ScopeStack scopes = new ScopeStack();
  private FieldState[] fields = new FieldState[64];
  private int fieldCount;
  private int rowCount;
  private long valueCount;
  private int datasetCode = -1;
  private boolean isInRow;
  private int rowFieldCount;
  private long timeNs;
  private @Nullable Instant exactTime;
  private long sampleRate;

  /** Discards all rows, scopes and field handles, also after an exception. */
  public void reset() {
    columns.clear();
    scopes.clear();
    if (fields.length > MAX_RETAINED_FIELD_COUNT) {
      fields = new FieldState[64];
    } else {
      for (int i = 0; i < fieldCount; i++) {
        fields[i].clear();
      }
    }
    fieldCount = 0;
    rowCount = 0;
    valueCount = 0;
    datasetCode = -1;
    isInRow = false;
  }

  /** Returns the number of ended rows. */
  public int rowCount() {
    return rowCount;
  }

  /** Returns the number of distinct fields of the current or last row, those of scopes included. */
  public int rowFieldCount() {
    return rowFieldCount;
  }

  /** Returns the number of field values in ended rows. Each takes 8 to 18 bytes of heap. */
  public long valueCount() {
    return valueCount;
  }

  /** Returns the memory that the added rows take. The cost is linear in the column count. */
  public long estimateDecodedBytes() {
    return columns.estimateDecodedBytes();
  }

  /** Sets the dataset of every row that ends from now on. */
  public void setDataset(byte[] utf8, int offset, int length) {
    datasetCode =
        columns.getColumn(BlockFormat.DATASET_COLUMN).dictionary.internText(utf8, offset, length);
  }

  /** Opens a scope, between rows. Its fields cost nothing per row. */
  public void pushScope() {
    scopes.pushScope();
  }

  /** Closes the innermost scope, between rows, and restores the values that it overrode. */
  public void popScope() {
    scopes.popScope(rowCount);
  }

  /** Starts a row with time 0 and sample rate 1. */
  public void beginRow() {
    if (rowCount == MAX_ROW_COUNT) {
      throw new BlockLimitException("events", MAX_ROW_COUNT);
    }
    isInRow = true;
    rowFieldCount = scopes.fieldCount();
    sampleRate = 1;
    setTimeNs(0);
  }

  /** Sets the row's time, in nanoseconds since the Unix epoch. */
  public void setTimeNs(long timeNs) {
    this.timeNs = timeNs;
    exactTime = null;
  }

  /**
   * Sets any time. One outside the 64-bit range of nanoseconds, the years 1677 to 2262, is exported
   * exactly, and is the nearest end of that range in the time column.
   */
  public void setTime(Instant time) {
    setTimeNs(
        TimeUnit.NANOSECONDS.convert(Duration.ofSeconds(time.getEpochSecond(), time.getNano())));
    if (timeNs == Long.MIN_VALUE || timeNs == Long.MAX_VALUE) {
      exactTime = time;
    }
  }

  /** Sets how many events the row stands for. */
  public void setSampleRate(long sampleRate) {
    this.sampleRate = sampleRate;
  }

  /** Ends the row; a dataset must have been set. */
  public void endRow() {
    if (datasetCode < 0) {
      throw new IllegalStateException("endRow() was called before setDataset()");
    }
    valueCount += rowFieldCount;
    if (valueCount > MAX_VALUE_COUNT) {
      throw new BlockLimitException("field values", MAX_VALUE_COUNT);
    }
    columns.getColumn(BlockFormat.TIME_COLUMN).appendValue(rowCount, timeNs);
    columns.getColumn(BlockFormat.DATASET_COLUMN).appendValue(rowCount, datasetCode);
    columns.getColumn(BlockFormat.SAMPLE_RATE_COLUMN).appendValue(rowCount, sampleRate);
    if (exactTime != null) {
      byte[] text = exactTime.toString().getBytes(UTF_8);
      ColumnBuilder column = columns.getColumn(BlockFormat.EXACT_TIME_COLUMN);
      column.appendValue(rowCount, column.dictionary.internText(text, 0, text.length));
    }
    rowCount++;
    isInRow = false;
  }

  /**
   * Returns the handle of a field, valid until {@link #reset()}. It costs one comparison when
   * fields come in the same order as in the previous row.
   */
  public int resolveField(byte[] utf8, int offset, int length) {
    int field = columns.names().resolveName(utf8, offset, length);
    if (field == fieldCount) {
      addField();
    }
    return field;
  }

  public int resolveField(byte[] utf8) {
    return resolveField(utf8, 0, utf8.length);
  }

  /**
   * Returns the length of the name that came next in the previous row, if that name begins at
   * {@code offset}, or else -1. A parser can then skip the name without scanning it.
   */
  public int matchPredictedField(byte[] utf8, int offset) {
    return columns.names().matchPredictedName(utf8, offset);
  }

  /** Replaces {@link #resolveField} for the name that {@link #matchPredictedField} has found. */
  public int resolvePredictedField() {
    return columns.names().takePredictedName();
  }

  /** Puts a string. Lower-case hexadecimal IDs and UUIDs are recognized, and stored as bytes. */
  public void putString(int field, byte[] utf8, int offset, int length) {
    putText(field, ValueType.STRING, utf8, offset, length);
  }

  /** Puts the string that spells {@code bytes} in lower-case hexadecimal. */
  public void putHex(int field, byte[] bytes, int offset, int length) {
    ColumnBuilder column = resolveColumn(field, ValueType.STRING);
    putValue(field, column, column.dictionary.internHex(bytes, offset, length));
  }

  /** Puts an object, an array, null or an oversized number. The caller has validated the JSON. */
  public void putJson(int field, byte[] utf8, int offset, int length) {
    putText(field, ValueType.JSON, utf8, offset, length);
  }

  public void putLong(int field, long value) {
    putValue(field, resolveColumn(field, ValueType.LONG), value);
  }

  public void putDouble(int field, double value) {
    putValue(field, resolveColumn(field, ValueType.DOUBLE), Double.doubleToLongBits(value));
  }

  public void putBoolean(int field, boolean value) {
    putValue(field, resolveColumn(field, ValueType.BOOLEAN), value ? 1 : 0);
  }

  /** Closes any open scopes, returns the encoded block, and resets the builder. */
  public byte[] build() {
    if (isInRow) {
      throw new IllegalStateException("build() was called before endRow()");
    }
    scopes.popAllScopes(rowCount);
    byte[] block = columns.encodeBlock(rowCount);
    reset();
    return block;
  }

  private void addField() {
    if (fieldCount == MAX_COLUMN_COUNT + MAX_UNUSED_FIELD_COUNT) {
      throw new BlockLimitException("distinct fields", MAX_COLUMN_COUNT);
    }
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, fieldCount * 2);
    }
    if (fields[fieldCount] == null) {
      fields[fieldCount] = new FieldState();
    }
    fieldCount++;
  }

  private ColumnBuilder resolveColumn(int field, ValueType type) {
    ColumnBuilder column = fields[field].findColumn(type);
    return column != null ? column : addColumn(field, type);
  }

  private ColumnBuilder addColumn(int field, ValueType type) {
    ColumnBuilder column = columns.addColumn(type, field);
    fields[field].addColumn(column);
    if (columns.columnCount() > MAX_COLUMN_COUNT + BlockFormat.SYSTEM_COLUMN_COUNT) {
      throw new BlockLimitException("distinct fields", MAX_COLUMN_COUNT);
    }
    return column;
  }

  private void putText(int field, ValueType type, byte[] utf8, int offset, int length) {
    ColumnBuilder column = resolveColumn(field, type);
    putValue(field, column, column.dictionary.internText(utf8, offset, length));
  }

  private void putValue(int field, ColumnBuilder column, long value) {
    if (!isInRow) {
      scopes.putValue(fields[field], rowCount, column, value);
    } else if (fields[field].putRowValue(rowCount, column, value)) {
      rowFieldCount++;
    }
  }
}
