package dev.baton.scan.metric;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the points of a cumulative metric into increases. Consecutive points of a series can be in
 * any partitions, so shards only collect them, and the coordinator subtracts them after the last
 * merge. Not thread-safe.
 */
public final class CumulativeSeries<P> {
  /** The cell of a point that only serves as the baseline of the next one. */
  public static final int NO_CELL = -1;

  /** An entry is {@code timeNs:8 cell:4 length:4 point}. */
  private static final int CELL_OFFSET = Long.BYTES;

  private static final int LENGTH_OFFSET = CELL_OFFSET + Integer.BYTES;
  private static final int POINT_OFFSET = LENGTH_OFFSET + Integer.BYTES;
  private static final int SERIES_BYTES = 192;
  private static final int SORTED_ENTRY_BYTES = 32;

  /** The entries of one series, in no order. */
  private static final class Series {
    private final long startNs;
    private ByteBuffer entries = ByteBuffer.allocate(0);

    Series(long startNs) {
      this.startNs = startNs;
    }
  }

  private final MetricField field;
  private final PointFormat<P> format;
  private final ObjIntConsumer<P> onIncrease;
  private final MemoryMeter memory;
  private final LinkedHashMap<Long, Series> seriesById = new LinkedHashMap<>();

  /** {@code onIncrease} takes each increase, and the cell of the point that reported it. */
  public CumulativeSeries(
      MetricField field, PointFormat<P> format, ObjIntConsumer<P> onIncrease, MemoryMeter memory) {
    this.field = field;
    this.format = format;
    this.onIncrease = onIncrease;
    this.memory = memory;
  }

  public void addRows(Block block, RowSelection rows, int[] cells) {
    PointFields fields = new PointFields(block, rows);
    long[] seriesIds = field.hashSeries(block, rows);
    long[] startsNs = fields.readIntegers(PointFields.START_TIME);
    long[] timesNs = fields.readTimesNs();
    @Nullable String[] scopes = fields.readTexts("library.name");
    IntFunction<@Nullable P> points = format.readPoints(field, block, rows);
    for (int position = 0; position < seriesIds.length; position++) {
      P point = points.apply(position);
      if (point != null) {
        boolean isBaseline =
            startsNs[position] == timesNs[position] && isCollectorScope(scopes[position]);
        byte[] encoded = format.encodePoint(point);
        reserveEntries(seriesIds[position], startsNs[position], POINT_OFFSET + encoded.length)
            .putLong(timesNs[position])
            .putInt(isBaseline ? NO_CELL : cells[position])
            .putInt(encoded.length)
            .put(encoded);
      }
    }
  }

  public void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(seriesById.size());
    for (Map.Entry<Long, Series> entry : seriesById.entrySet()) {
      ByteBuffer entries = entry.getValue().entries;
      output.writeFixed64NoTag(entry.getKey());
      output.writeFixed64NoTag(entry.getValue().startNs);
      output.writeUInt32NoTag(entries.position());
      output.write(entries.duplicate().flip());
    }
  }

  /** Adds what {@link #writeState} wrote, with each cell mapped through {@code targetCells}. */
  public void mergeState(int[] targetCells, CodedInputStream input) throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      long seriesId = input.readFixed64();
      long startNs = input.readFixed64();
      int length = input.readUInt32();
      ByteBuffer entries = reserveEntries(seriesId, startNs, length);
      int offset = entries.position();
      entries.put(input.readRawBytes(length));
      for (; offset < entries.position(); offset = skipEntry(entries, offset)) {
        int cell = entries.getInt(offset + CELL_OFFSET);
        entries.putInt(offset + CELL_OFFSET, cell == NO_CELL ? NO_CELL : targetCells[cell]);
      }
    }
  }

  /** Reports the increases of one series and removes it. Returns false if none was left. */
  public boolean resolveNextSeries(SeriesStarts starts) {
    if (seriesById.isEmpty()) {
      return false;
    }
    Series series = seriesById.pollFirstEntry().getValue();
    ByteBuffer entries = series.entries;
    List<Integer> offsets = sortEntries(entries);
    long firstTimeNs = entries.getLong(offsets.getFirst());
    long intervalNs = offsets.size() > 1 ? entries.getLong(offsets.get(1)) - firstTimeNs : 0;
    P previous = null;
    for (int offset : offsets) {
      P point = decodePoint(entries, offset);
      int cell = entries.getInt(offset + CELL_OFFSET);
      if (cell != NO_CELL && previous != null) {
        onIncrease.accept(format.subtractPoint(point, previous), cell);
      } else if (cell != NO_CELL && starts.isNewSeries(series.startNs, firstTimeNs, intervalNs)) {
        onIncrease.accept(point, cell);
      }
      previous = point;
    }
    memory.addBytes(
        -((long) SORTED_ENTRY_BYTES * offsets.size() + SERIES_BYTES + entries.capacity()));
    return true;
  }

  /**
   * The OpenTelemetry Collector marks a total of unknown age by a point that starts at its own
   * time. From an SDK, such a point is a first export within one tick of its clock.
   */
  private static boolean isCollectorScope(@Nullable String scope) {
    return scope != null
        && (scope.contains("opentelemetry-collector") || scope.startsWith("otelcol"));
  }

  private List<Integer> sortEntries(ByteBuffer entries) {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < entries.position(); offset = skipEntry(entries, offset)) {
      memory.addBytes(SORTED_ENTRY_BYTES);
      offsets.add(offset);
    }
    offsets.sort(
        Comparator.<Integer>comparingLong(entries::getLong)
            .thenComparingDouble(offset -> format.getProgress(decodePoint(entries, offset))));
    return offsets;
  }

  private P decodePoint(ByteBuffer entries, int offset) {
    return format.decodePoint(
        entries.slice(offset + POINT_OFFSET, entries.getInt(offset + LENGTH_OFFSET)));
  }

  private static int skipEntry(ByteBuffer entries, int offset) {
    return offset + POINT_OFFSET + entries.getInt(offset + LENGTH_OFFSET);
  }

  /** Returns the entries of a series, with space for {@code length} more bytes. */
  private ByteBuffer reserveEntries(long seriesId, long startNs, int length) {
    Series series = seriesById.get(seriesId);
    if (series == null) {
      memory.addBytes(SERIES_BYTES);
      series = new Series(startNs);
      seriesById.put(seriesId, series);
    }
    if (series.entries.remaining() < length) {
      int growth = Math.max(length, series.entries.capacity() / 4);
      memory.addBytes(growth);
      series.entries =
          ByteBuffer.allocate(series.entries.capacity() + growth).put(series.entries.flip());
    }
    return series.entries;
  }
}
