package dev.baton.scan.metric;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last value in each cell of each series of a gauge or cumulative up-down counter. Mergeable;
 * not thread-safe.
 */
public final class LastValues {
  /** {@code seriesId} omits the start time. A gauge's start time has no meaning, and is 0 here. */
  private record Key(long seriesId, int cell, long startNs) {
    Key withoutStart() {
      return new Key(seriesId, cell, 0);
    }
  }

  private record Sample(long timeNs, Number value) {}

  /** Includes the entry that {@link #drainValues} adds. */
  private static final int ENTRY_BYTES = 224;

  private static final long STALE_AGE_NS = TimeUnit.MINUTES.toNanos(5);

  private static final BinaryOperator<Sample> SELECT_LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Sample::timeNs)
              .thenComparingDouble(sample -> sample.value().doubleValue()));

  private final Map<Key, Sample> samples = new HashMap<>();
  private final MemoryMeter memory;

  public LastValues(MemoryMeter memory) {
    this.memory = memory;
  }

  public void addRows(MetricField field, Block block, RowSelection rows, int[] cells) {
    PointFields points = new PointFields(block, rows);
    long[] seriesIds = field.hashSeries(block, rows);
    long[] startsNs = points.readIntegers(PointFields.START_TIME);
    long[] timesNs = points.readTimesNs();
    @Nullable String[] types = points.readTexts(PointFields.TYPE);
    @Nullable Number[] values = points.readNumbers(field.name());
    for (int position = 0; position < seriesIds.length; position++) {
      Number value = values[position];
      if (value != null) {
        addSample(
            new Key(
                MetricField.removeStart(seriesIds[position], startsNs[position]),
                cells[position],
                "gauge".equals(types[position]) ? 0 : startsNs[position]),
            new Sample(timesNs[position], value));
      }
    }
  }

  /** Adds the values of {@code source}, with each cell mapped through {@code targetCells}. */
  public void addValues(LastValues source, int[] targetCells) {
    source.samples.forEach((key, sample) ->
        addSample(new Key(key.seriesId(), targetCells[key.cell()], key.startNs()), sample));
  }

  public void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(samples.size());
    for (Map.Entry<Key, Sample> entry : samples.entrySet()) {
      Number value = entry.getValue().value();
      output.writeFixed64NoTag(entry.getKey().seriesId());
      output.writeUInt32NoTag(entry.getKey().cell());
      output.writeUInt64NoTag(entry.getKey().startNs());
      output.writeFixed64NoTag(entry.getValue().timeNs());
      output.writeBoolNoTag(value instanceof Long);
      if (value instanceof Long integer) {
        output.writeSInt64NoTag(integer);
      } else {
        output.writeDoubleNoTag(value.doubleValue());
      }
    }
  }

  /** Adds what {@link #writeState} wrote, with each cell mapped through {@code targetCells}. */
  public void mergeState(int[] targetCells, CodedInputStream input) throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      addSample(
          new Key(input.readFixed64(), targetCells[input.readUInt32()], input.readUInt64()),
          new Sample(
              input.readFixed64(),
              input.readBool() ? (Number) input.readSInt64() : (Number) input.readDouble()));
    }
  }

  /**
   * Reports and removes each value with its cell. It omits a series that has restarted: one that
   * ended before another with equal attributes started.
   */
  public void drainValues(ObjIntConsumer<Number> onValue, MetricWarnings warnings) {
    Map<Integer, Long> lastTimesNs = new HashMap<>();
    samples.forEach((key, sample) -> lastTimesNs.merge(key.cell(), sample.timeNs(), Math::max));
    Map<Key, Long> lastStartsNs = new HashMap<>();
    samples
        .keySet()
        .forEach(key -> lastStartsNs.merge(key.withoutStart(), key.startNs(), Math::max));
    samples.forEach((key, sample) -> {
      long lastStartNs = lastStartsNs.getOrDefault(key.withoutStart(), 0L);
      if (key.startNs() == lastStartNs || sample.timeNs() > lastStartNs) {
        onValue.accept(sample.value(), key.cell());
        if (lastTimesNs.getOrDefault(key.cell(), 0L) - sample.timeNs() > STALE_AGE_NS) {
          warnings.addCause(MetricWarnings.Cause.STALE_SERIES);
        }
      }
    });
    memory.addBytes(-(long) ENTRY_BYTES * samples.size());
    samples.clear();
  }

  private void addSample(Key key, Sample sample) {
    if (!samples.containsKey(key)) {
      memory.addBytes(ENTRY_BYTES);
    }
    samples.merge(key, sample, SELECT_LATER);
  }
}
