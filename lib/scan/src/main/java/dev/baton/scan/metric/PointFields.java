package dev.baton.scan.metric;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.StringDictionary;
import dev.baton.block.ValueType;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;
import dev.baton.scan.ValueHashes;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads fields of the selected data points, by position. An absent value is null. */
record PointFields(Block block, RowSelection rows) {
  static final String START_TIME = "metric.start_time_unix_nano";
  static final String TYPE = "metric.type";

  /** Ingest sets it on a point that starts at its own time, if an SDK has sent the request. */
  static final String SDK_EXPORTER = "meta.sdk_exporter";

  /** Stored events do not mark the attributes of their resource, so these stand for it. */
  private static final Pattern RESOURCE_FIELD =
      Pattern.compile(
          "(service|host|k8s|container|process|cloud|faas|deployment|os|device|telemetry)\\..+");

  /** A condition on the start time, which is 0 if absent, and the time of a point. */
  @FunctionalInterface
  interface TimeCondition {
    boolean test(long startNs, long timeNs);
  }

  void retainPoints(TimeCondition condition) {
    long[] startsNs = readIntegers(START_TIME);
    long[] timesNs = readTimesNs();
    rows.retainPositions(position -> condition.test(startsNs[position], timesNs[position]));
  }

  /**
   * Returns the ID of each point's process: a hash of its start time, dataset and resource. In the
   * encoding of level 2, it is the start time.
   */
  long[] hashProcesses(MetricMode mode) {
    long[] processIds = readIntegers(START_TIME);
    if (mode == MetricMode.SERIES && rows.size() > 0) {
      addHashes(block.datasetColumn(), 0, processIds);
      for (Column column : block.listColumns()) {
        if (column.type() == ValueType.STRING && RESOURCE_FIELD.matcher(column.name()).matches()) {
          addHashes(column, column.name().hashCode(), processIds);
        }
      }
    }
    return processIds;
  }

  /** Returns whether an SDK made each point. The Collector may copy an SDK's resource. */
  boolean[] readSdkFlags() {
    @Nullable String[] languages = readTexts("telemetry.sdk.language");
    @Nullable String[] scopes = readTexts("library.name");
    @Nullable String[] exporters = readTexts(SDK_EXPORTER);
    boolean[] flags = new boolean[rows.size()];
    for (int position = 0; position < flags.length; position++) {
      String scope = Objects.requireNonNullElse(scopes[position], "");
      flags[position] =
          (languages[position] != null || exporters[position] != null)
              && !scope.contains("opentelemetry-collector")
              && !scope.startsWith("otelcol");
    }
    return flags;
  }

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

  private void addHashes(Column column, long fieldHash, long[] sums) {
    ColumnValues values = rows.readValues(column);
    long[] hashes = ValueHashes.hashValues(column, values);
    for (int i = 0; i < hashes.length; i++) {
      sums[values.positions()[i]] += ValueHashes.combineHashes(fieldHash, hashes[i]);
    }
  }

  private static void copyValues(
      ColumnValues values, IntFunction<Object> source, @Nullable Object[] target) {
    for (int i = 0; i < values.size(); i++) {
      target[values.positions()[i]] = source.apply(i);
    }
  }
}
