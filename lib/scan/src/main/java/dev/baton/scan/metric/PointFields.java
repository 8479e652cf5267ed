package dev.baton.scan.metric;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.StringDictionary;
import dev.baton.block.ValueType;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads fields of the selected data points, by position. An absent value is null. */
record PointFields(Block block, RowSelection rows) {
  static final String START_TIME = "metric.start_time_unix_nano";

  /** Returns strings, and the JSON text of booleans and nested values. */
  @Nullable String[] readTexts(String field) {
    @Nullable String[] texts = new String[rows.size()];
    for (Column column : block.findColumns(field.getBytes(UTF_8))) {
      ColumnValues values = rows.readValues(column);
      if (column.type() == ValueType.BOOLEAN) {
        copyValues(values, i -> String.valueOf(values.longs()[i] != 0), texts);
      } else if (column.type().hasDictionary() && values.size() > 0) {
        StringDictionary dictionary = column.readDictionary();
        @Nullable String[] textsByCode = new String[dictionary.size()];
        for (int i = 0; i < values.size(); i++) {
          int code = values.codes()[i];
          if (textsByCode[code] == null) {
            textsByCode[code] = dictionary.getString(code);
          }
          texts[values.positions()[i]] = textsByCode[code];
        }
      }
    }
    return texts;
  }

  @Nullable Number[] readNumbers(String field) {
    @Nullable Number[] numbers = new Number[rows.size()];
    rows.readNumbers(
        block,
        field.getBytes(UTF_8),
        values -> copyValues(values, i -> values.longs()[i], numbers),
        values -> copyValues(values, i -> values.doubles()[i], numbers));
    for (int position = 0; position < numbers.length; position++) {
      if (numbers[position] instanceof Double real && !Double.isFinite(real)) {
        numbers[position] = null;
      }
    }
    return numbers;
  }

  /** Returns 0 for an absent value. */
  long[] readIntegers(String field) {
    long[] integers = new long[rows.size()];
    rows.readNumbers(
        block,
        field.getBytes(UTF_8),
        values -> {
          for (int i = 0; i < values.size(); i++) {
            integers[values.positions()[i]] = values.longs()[i];
          }
        },
        _ -> {});
    return integers;
  }

  long[] readTimesNs() {
    return Arrays.copyOf(rows.readValues(block.timeColumn()).longs(), rows.size());
  }

  private static void copyValues(
      ColumnValues values, IntFunction<Object> source, @Nullable Object[] target) {
    for (int i = 0; i < values.size(); i++) {
      target[values.positions()[i]] = source.apply(i);
    }
  }
}
