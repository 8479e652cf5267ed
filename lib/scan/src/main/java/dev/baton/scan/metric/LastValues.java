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
import java.util.stream.LongStream;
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

  /**
   * The last value, and the three latest distinct times, of which unknown ones are {@link
   * #NO_TIME}.
   */
  private record Sample(long timeNs, Number value, long secondTimeNs, long thirdTimeNs) {
    Sample(long timeNs, Number value) {
      this(timeNs, value, NO_TIME, NO_TIME);
    }

    Sample merge(Sample other) {
      Sample later = SELECT_LATER.apply(this, other);
      long secondNs = Math.max(findTimeBefore(later.timeNs), other.findTimeBefore(later.timeNs));
      return new Sample(
          later.timeNs,
          later.value,
          secondNs,
          Math.max(findTimeBefore(secondNs), other.findTimeBefore(secondNs)));
    }

    /** Returns the longer of the last two intervals, or 0 for a single point. */
    long getIntervalNs() {
      return secondTimeNs == NO_TIME
          ? 0
          : Math.max(
              timeNs - secondTimeNs, thirdTimeNs == NO_TIME ? 0 : secondTimeNs - thirdTimeNs);
    }

    long[] listTimesNs() {
      return LongStream.concat(
              LongStream.of(timeNs),
              LongStream.of(secondTimeNs, thirdTimeNs).filter(time -> time != NO_TIME))
          .toArray();
    }

    private long findTimeBefore(long endNs) {
      if (timeNs < endNs) {
        return timeNs;
      }
      return secondTimeNs < endNs ? secondTimeNs : thirdTimeNs;
    }
  }

  private static final long NO_TIME = Long.MIN_VALUE;

  /**
   * Stands for a point without a value, which ends its series. An older coordinator adds it as 0.
   */
  private static final Double END_MARKER = -0.0;

  /** A series has ended once it has missed three exports, and at least this much time. */
  private static final long MIN_ENDED_AGE_NS = TimeUnit.MINUTES.toNanos(1);

  /** Exports arrive in batches, so a series may lag the others by this much. */
  private static final long MAX_NORMAL_LAG_NS = TimeUnit.SECONDS.toNanos(15);

  /** Includes the entry that {@link #drainValues} adds. */
  private static final int ENTRY_BYTES = 240;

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
      if (value == null) {
        value = END_MARKER;
      } else if (END_MARKER.equals(value)) {
        value = 0.0;
      }
      addSample(
          new Key(
              MetricField.removeStart(seriesIds[position], startsNs[position]),
              cells[position],
              "gauge".equals(types[position]) ? 0 : startsNs[position]),
          new Sample(timesNs[position], value));
    }
    MetricField.findFormerSeries(block, rows, seriesIds)
        .forEach((position, former) ->
            addSample(
                new Key(
                    MetricField.removeStart(former.seriesId(), startsNs[position]),
                    cells[position],
                    "gauge".equals(types[position]) ? 0 : startsNs[position]),
                new Sample(former.endNs(), END_MARKER)));
  }

  /** Adds the values of {@code source}, with each cell mapped through {@code targetCells}. */
  public void addValues(LastValues source, int[] targetCells) {
    source.samples.forEach((key, sample) ->
        addSample(new Key(key.seriesId(), targetCells[key.cell()], key.startNs()), sample));
  }

  /** Writes the last value once for each known time, so an older coordinator gets the same sum. */
  public void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(
        samples.values().stream().mapToInt(sample -> sample.listTimesNs().length).sum());
    for (Map.Entry<Key, Sample> entry : samples.entrySet()) {
      Number value = entry.getValue().value();
      for (long timeNs : entry.getValue().listTimesNs()) {
        output.writeFixed64NoTag(entry.getKey().seriesId());
        output.writeUInt32NoTag(entry.getKey().cell());
        output.writeUInt64NoTag(entry.getKey().startNs());
        output.writeFixed64NoTag(timeNs);
        output.writeBoolNoTag(value instanceof Long);
        if (value instanceof Long integer) {
          output.writeSInt64NoTag(integer);
        } else {
          output.writeDoubleNoTag(value.doubleValue());
        }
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
   * ended before another with equal attributes started. It also omits one that had ended by the
   * last point of its cell.
   */
  public void drainValues(ObjIntConsumer<Number> onValue, MetricWarnings warnings) {
    Map<Integer, Long> lastTimesNs = new HashMap<>();
    samples.forEach((key, sample) -> lastTimesNs.merge(key.cell(), sample.timeNs(), Math::max));
    Map<Key, Long> lastStartsNs = new HashMap<>();
    samples
        .keySet()
        .forEach(key -> lastStartsNs.merge(key.withoutStart(), key.startNs(), Math::max));
    Map<Integer, Long> maxIntervalsNs = new HashMap<>();
    samples.forEach(
        (key, sample) -> maxIntervalsNs.merge(key.cell(), sample.getIntervalNs(), Math::max));
    samples.forEach((key, sample) -> {
      long lastStartNs = lastStartsNs.getOrDefault(key.withoutStart(), 0L);
      if (END_MARKER.equals(sample.value())
          || (key.startNs() != lastStartNs && sample.timeNs() <= lastStartNs)) {
        return;
      }
      long ageNs = lastTimesNs.getOrDefault(key.cell(), 0L) - sample.timeNs();
      long intervalNs = sample.getIntervalNs();
      if (intervalNs == 0 || ageNs <= MIN_ENDED_AGE_NS || ageNs / 3 <= intervalNs) {
        onValue.accept(sample.value(), key.cell());
      }
      long expectedNs = intervalNs == 0 ? maxIntervalsNs.getOrDefault(key.cell(), 0L) : intervalNs;
      if (expectedNs == 0
          ? ageNs > STALE_AGE_NS
          : ageNs > MAX_NORMAL_LAG_NS && ageNs > 1.5 * expectedNs) {
        warnings.addCause(MetricWarnings.Cause.STALE_SERIES);
      }
    });
    memory.addBytes(-(long) ENTRY_BYTES * samples.size());
    samples.clear();
  }

  private void addSample(Key key, Sample sample) {
    if (!samples.containsKey(key)) {
      memory.addBytes(ENTRY_BYTES);
    }
    samples.merge(key, sample, Sample::merge);
  }
}
