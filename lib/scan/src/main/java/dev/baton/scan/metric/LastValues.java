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
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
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

    Key withCell(int otherCell) {
      return new Key(seriesId, otherCell, startNs);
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

  /** Includes the entries that {@link #drainValues} adds. */
  private static final int ENTRY_BYTES = 320;

  private static final long STALE_AGE_NS = TimeUnit.MINUTES.toNanos(5);

  private static final BinaryOperator<Sample> SELECT_LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Sample::timeNs)
              .thenComparingDouble(sample -> sample.value().doubleValue()));

  private final Map<Key, Sample> samples = new HashMap<>();

  /** These belong to no group, so their keys have the number of a time bucket as the cell. */
  private final Map<Key, Sample> excludedSamples = new HashMap<>();

  private final MemoryMeter memory;

  public LastValues(MemoryMeter memory) {
    this.memory = memory;
  }

  public void addRows(MetricField field, Block block, RowSelection rows, int[] cells) {
    readSamples(field, block, rows, cells, (key, sample) -> addSample(samples, key, sample));
  }

  /**
   * Takes points that filters or the time range exclude. They still show the interval of their
   * series, and supersede its earlier points.
   *
   * @param buckets the number of each point's time bucket
   */
  public void addExcludedRows(MetricField field, Block block, RowSelection rows, int[] buckets) {
    readSamples(
        field, block, rows, buckets, (key, sample) -> addSample(excludedSamples, key, sample));
  }

  private static void readSamples(
      MetricField field,
      Block block,
      RowSelection rows,
      int[] cells,
      BiConsumer<Key, Sample> onSample) {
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
      onSample.accept(
          new Key(
              MetricField.removeStart(seriesIds[position], startsNs[position]),
              cells[position],
              "gauge".equals(types[position]) ? 0 : startsNs[position]),
          new Sample(timesNs[position], value));
    }
    MetricField.findFormerSeries(block, rows, seriesIds)
        .forEach((position, former) ->
            onSample.accept(
                new Key(
                    MetricField.removeStart(former.seriesId(), startsNs[position]),
                    cells[position],
                    "gauge".equals(types[position]) ? 0 : startsNs[position]),
                new Sample(former.endNs(), END_MARKER)));
  }

  /** Adds the values of all time buckets of {@code source} to {@code targetCells}, as bucket 0. */
  public void addValues(LastValues source, int[] targetCells) {
    source.samples.forEach(
        (key, sample) -> addSample(samples, key.withCell(targetCells[key.cell()]), sample));
    source.excludedSamples.forEach(
        (key, sample) -> addSample(excludedSamples, key.withCell(0), sample));
  }

  public void writeState(CodedOutputStream output) throws IOException {
    writeSamples(samples, output);
  }

  /** Writes the excluded points. */
  public void writeTrailer(CodedOutputStream output) throws IOException {
    writeSamples(excludedSamples, output);
  }

  /** Writes the last value once for each known time, so an older coordinator gets the same sum. */
  private static void writeSamples(Map<Key, Sample> samples, CodedOutputStream output)
      throws IOException {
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
    mergeSamples(samples, cell -> targetCells[cell], input);
  }

  public void mergeTrailer(CodedInputStream input) throws IOException {
    mergeSamples(excludedSamples, IntUnaryOperator.identity(), input);
  }

  private void mergeSamples(
      Map<Key, Sample> target, IntUnaryOperator cellMapping, CodedInputStream input)
      throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      addSample(
          target,
          new Key(
              input.readFixed64(), cellMapping.applyAsInt(input.readUInt32()), input.readUInt64()),
          new Sample(
              input.readFixed64(),
              input.readBool() ? (Number) input.readSInt64() : (Number) input.readDouble()));
    }
  }

  /**
   * Reports and removes each value with its cell. It omits a series that has restarted: one that
   * ended before another with equal attributes started. It also omits one that had ended by the
   * last point of its cell, or whose last point is excluded or in another group.
   *
   * @param getBucket returns the number of a cell's time bucket
   */
  public void drainValues(
      IntUnaryOperator getBucket, ObjIntConsumer<Number> onValue, MetricWarnings warnings) {
    UnaryOperator<Key> toBucketKey = key -> key.withCell(getBucket.applyAsInt(key.cell()));
    Map<Key, Sample> histories = new HashMap<>(excludedSamples);
    samples.forEach(
        (key, sample) -> histories.merge(toBucketKey.apply(key), sample, Sample::merge));
    Map<Key, Long> lastStartsNs = new HashMap<>();
    histories
        .keySet()
        .forEach(key -> lastStartsNs.merge(key.withoutStart(), key.startNs(), Math::max));
    Map<Integer, Long> lastTimesNs = new HashMap<>();
    Map<Integer, Long> maxIntervalsNs = new HashMap<>();
    samples.forEach((key, sample) -> {
      Sample history = histories.getOrDefault(toBucketKey.apply(key), sample);
      lastTimesNs.merge(key.cell(), history.timeNs(), Math::max);
      maxIntervalsNs.merge(key.cell(), history.getIntervalNs(), Math::max);
    });
    samples.forEach((key, sample) -> {
      Key bucketKey = toBucketKey.apply(key);
      Sample history = histories.getOrDefault(bucketKey, sample);
      long lastStartNs = lastStartsNs.getOrDefault(bucketKey.withoutStart(), 0L);
      if (END_MARKER.equals(sample.value())
          || sample.timeNs() < history.timeNs()
          || (key.startNs() != lastStartNs && sample.timeNs() <= lastStartNs)) {
        return;
      }
      long ageNs = lastTimesNs.getOrDefault(key.cell(), 0L) - sample.timeNs();
      long intervalNs = history.getIntervalNs();
      Sample earlier = histories.get(bucketKey.withCell(bucketKey.cell() - 1));
      if (intervalNs == 0 && earlier != null) {
        intervalNs = history.merge(earlier).getIntervalNs();
      }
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
    memory.addBytes(-(long) ENTRY_BYTES * (samples.size() + excludedSamples.size()));
    samples.clear();
    excludedSamples.clear();
  }

  private void addSample(Map<Key, Sample> target, Key key, Sample sample) {
    if (!target.containsKey(key)) {
      memory.addBytes(ENTRY_BYTES);
    }
    target.merge(key, sample, Sample::merge);
  }
}
