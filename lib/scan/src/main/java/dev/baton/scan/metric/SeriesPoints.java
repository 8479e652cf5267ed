package dev.baton.scan.metric;

import dev.baton.scan.MemoryMeter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The encoded points of one cumulative series, in no order. Not thread-safe. */
final class SeriesPoints {
  /** A point, and the cell that takes its increase. */
  record Entry(long timeNs, int cell, ByteBuffer point) {}

  /** A condition on the time and the cell of an entry. */
  @FunctionalInterface
  interface EntryCondition {
    boolean test(long timeNs, int cell);
  }

  /** An encoded entry is {@code timeNs:8 cell:4 length:4 point}. */
  private static final int CELL_OFFSET = Long.BYTES;

  private static final int LENGTH_OFFSET = CELL_OFFSET + Integer.BYTES;
  private static final int POINT_OFFSET = LENGTH_OFFSET + Integer.BYTES;
  private static final int SERIES_BYTES = 256;
  private static final int LISTED_ENTRY_BYTES = 96;

  /** More than one, so that a small fall in the last of them is recognized. */
  private static final int MAX_OLD_POINT_COUNT = 3;

  final long startNs;
  final long processId;

  /** Whether a point that starts at its own time may be an SDK's first export. */
  boolean isFromSdk;

  private final MemoryMeter memory;
  private ByteBuffer entries = ByteBuffer.allocate(0);
  private List<Entry> oldEntries = List.of();
  private long listedBytes;

  SeriesPoints(long startNs, long processId, MemoryMeter memory) {
    this.startNs = startNs;
    this.processId = processId;
    this.memory = memory;
    memory.addBytes(SERIES_BYTES);
  }

  void addEntry(Entry entry) {
    reserveBytes(POINT_OFFSET + entry.point().remaining())
        .putLong(entry.timeNs())
        .putInt(entry.cell())
        .putInt(entry.point().remaining())
        .put(entry.point());
  }

  /** Returns whether {@link #addOldEntry} would keep a point of {@code timeNs}. */
  boolean needsOldEntry(long timeNs) {
    return oldEntries.size() < MAX_OLD_POINT_COUNT || timeNs > oldEntries.getFirst().timeNs();
  }

  /** Adds a point from long before the range. Only the latest few of those are kept. */
  void addOldEntry(Entry entry) {
    memory.addBytes(LISTED_ENTRY_BYTES + entry.point().capacity());
    oldEntries = new ArrayList<>(oldEntries);
    oldEntries.add(entry);
    oldEntries.sort(Comparator.comparingLong(Entry::timeNs));
    if (oldEntries.size() > MAX_OLD_POINT_COUNT) {
      memory.addBytes(-(LISTED_ENTRY_BYTES + oldEntries.removeFirst().point().capacity()));
    }
  }

  /** Returns all entries, for {@link #mergeEntries}. */
  ByteBuffer encodeEntries() {
    oldEntries.forEach(this::addEntry);
    oldEntries = List.of();
    return entries.duplicate().flip();
  }

  void mergeEntries(ByteBuffer encoded, IntUnaryOperator cellMapping) {
    int offset = reserveBytes(encoded.remaining()).position();
    entries.put(encoded);
    for (; offset < entries.position(); offset = skipEntry(offset)) {
      entries.putInt(
          offset + CELL_OFFSET, cellMapping.applyAsInt(entries.getInt(offset + CELL_OFFSET)));
    }
  }

  /** Returns whether each merged point starts at its own time. */
  boolean hasOnlyStartPoints() {
    return !hasEntry((timeNs, _) -> timeNs != startNs);
  }

  /** Returns whether a merged entry satisfies {@code condition}. */
  boolean hasEntry(EntryCondition condition) {
    for (int offset = 0; offset < entries.position(); offset = skipEntry(offset)) {
      if (condition.test(entries.getLong(offset), entries.getInt(offset + CELL_OFFSET))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the merged entries. */
  List<Entry> listEntries() {
    List<Entry> listed = new ArrayList<>();
    for (int offset = 0; offset < entries.position(); offset = skipEntry(offset)) {
      memory.addBytes(LISTED_ENTRY_BYTES);
      listedBytes += LISTED_ENTRY_BYTES;
      listed.add(
          new Entry(
              entries.getLong(offset),
              entries.getInt(offset + CELL_OFFSET),
              entries.slice(offset + POINT_OFFSET, entries.getInt(offset + LENGTH_OFFSET))));
    }
    return listed;
  }

  void releaseMemory() {
    memory.addBytes(-(SERIES_BYTES + listedBytes + entries.capacity()));
  }

  private int skipEntry(int offset) {
    return offset + POINT_OFFSET + entries.getInt(offset + LENGTH_OFFSET);
  }

  private ByteBuffer reserveBytes(int length) {
    if (entries.remaining() < length) {
      int growth = Math.max(length, entries.capacity() / 4);
      memory.addBytes(growth);
      entries = ByteBuffer.allocate(entries.capacity() + growth).put(entries.flip());
    }
    return entries;
  }
}
