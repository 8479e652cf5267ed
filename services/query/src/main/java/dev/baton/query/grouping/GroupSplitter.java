package dev.baton.query.grouping;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.ValueType;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.DictionaryCursor;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.Numbers;
import dev.baton.scan.RowSelection;
import java.util.Arrays;
import java.util.List;

/**
 * Queues the key of each selected row for the next level of a grouping. Where a block has few pairs
 * of parent and value, each is queued once, and a row costs one array read.
 */
final class GroupSplitter {
  private static final int MAX_CACHE_ENTRIES_PER_ROW = 4;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  @FunctionalInterface
  private interface KeyQueue {
    int queueKey(int parent, int code);
  }

  private final MemoryMeter memory;
  private int[] cache = new int[0];
  private int[] codes = new int[0];

  GroupSplitter(MemoryMeter memory) {
    this.memory = memory;
  }

  /**
   * Replaces each position's parent in {@code groups}, which is below {@code parentCount}, by its
   * key's index in the queue of {@code index}.
   */
  void splitByField(
      List<Column> columns, RowSelection rows, int[] groups, int parentCount, KeyIndex index) {
    boolean isDense = columns.size() == 1 && columns.getFirst().isDense();
    boolean[] hasValue = new boolean[isDense ? 0 : rows.size()];
    for (Column column : columns) {
      ColumnValues values = rows.readValues(column);
      if (values.size() == 0) {
        continue; // Saves decompressing the dictionary.
      }
      switch (column.type()) {
        case STRING, JSON -> splitByText(column, values, groups, parentCount, index);
        case LONG ->
            splitByLong(
                KeyType.LONG,
                column.minLong(),
                column.maxLong(),
                values,
                groups,
                parentCount,
                index);
        case BOOLEAN -> splitByLong(KeyType.BOOLEAN, 0, 1, values, groups, parentCount, index);
        case DOUBLE -> splitByDouble(values, groups, index);
      }
      for (int i = 0; !isDense && i < values.size(); i++) {
        hasValue[values.positions()[i]] = true;
      }
    }
    splitMissing(hasValue, groups, index);
  }

  /** Like {@link #splitByField}; the value is the number of the row's time bucket. */
  void splitByTime(
      Block block,
      long granularitySeconds,
      RowSelection rows,
      int[] groups,
      int parentCount,
      KeyIndex index) {
    long firstBucket = computeBucket(block.minTimeNs(), granularitySeconds);
    long lastBucket = computeBucket(block.maxTimeNs(), granularitySeconds);
    boolean hasClampedTimes = block.exactTimeColumn().valueCount() > 0;
    if (firstBucket == lastBucket && !hasClampedTimes) {
      Arrays.fill(reserveCodes(rows.size()), 0, rows.size(), 0);
      splitByCode(
          rows.locateValues(block.timeColumn()),
          codes,
          1,
          groups,
          parentCount,
          (parent, _) -> index.queueNumber(parent, KeyType.LONG, firstBucket));
      return;
    }
    ColumnValues values = rows.readValues(block.timeColumn());
    long[] times = values.longs();
    convertToBuckets(times, values.size(), granularitySeconds);
    if (hasClampedTimes) {
      rows.copySelection()
          .forEachExactTime(
              block,
              (time, position) ->
                  times[position] = Math.floorDiv(time.getEpochSecond(), granularitySeconds));
    }
    // Late events stretch a block over far more buckets than its selected rows have.
    long minBucket = Long.MAX_VALUE;
    long maxBucket = Long.MIN_VALUE;
    for (int i = 0; i < values.size(); i++) {
      minBucket = Math.min(minBucket, times[i]);
      maxBucket = Math.max(maxBucket, times[i]);
    }
    splitByLong(KeyType.LONG, minBucket, maxBucket, values, groups, parentCount, index);
  }

  /** Divides only if a time is in another second than the previous one. */
  private static void convertToBuckets(long[] timesNs, int count, long granularitySeconds) {
    long lastSeconds = 0;
    long lastBucket = 0;
    for (int i = 0; i < count; i++) {
      long seconds = Math.floorDiv(timesNs[i], NANOS_PER_SECOND);
      if (seconds != lastSeconds) {
        lastSeconds = seconds;
        lastBucket = Math.floorDiv(seconds, granularitySeconds);
      }
      timesNs[i] = lastBucket;
    }
  }

  static long computeBucket(long timeNs, long granularitySeconds) {
    return Math.floorDiv(Math.floorDiv(timeNs, NANOS_PER_SECOND), granularitySeconds);
  }

  private void splitByText(
      Column column, ColumnValues values, int[] groups, int parentCount, KeyIndex index) {
    DictionaryCursor entries = new DictionaryCursor(column, values.size());
    KeyType type = column.type() == ValueType.JSON ? KeyType.JSON : KeyType.STRING;
    splitByCode(
        values,
        values.codes(),
        column.dictionarySize(),
        groups,
        parentCount,
        (parent, code) ->
            entries.seekEntry(code)
                ? index.queueKey(
                    parent, type.code, entries.bytes(), entries.offset(), entries.length())
                : index.queueNumber(parent, KeyType.MISSING, 0));
  }

  private void splitByLong(
      KeyType type,
      long minimum,
      long maximum,
      ColumnValues values,
      int[] groups,
      int parentCount,
      KeyIndex index) {
    long[] longs = values.longs();
    int[] positions = values.positions();
    if (Long.compareUnsigned(maximum - minimum, values.size()) >= 0) {
      for (int i = 0; i < values.size(); i++) {
        groups[positions[i]] = index.queueNumber(groups[positions[i]], type, longs[i]);
      }
      return;
    }
    int[] offsets = reserveCodes(values.size());
    for (int i = 0; i < values.size(); i++) {
      offsets[i] = (int) (longs[i] - minimum);
    }
    splitByCode(
        values,
        offsets,
        (int) (maximum - minimum) + 1,
        groups,
        parentCount,
        (parent, code) -> index.queueNumber(parent, type, minimum + code));
  }

  private static void splitByDouble(ColumnValues values, int[] groups, KeyIndex index) {
    for (int i = 0; i < values.size(); i++) {
      int position = values.positions()[i];
      double value = values.doubles()[i];
      groups[position] =
          Numbers.isLong(value)
              ? index.queueNumber(groups[position], KeyType.LONG, (long) value)
              : index.queueNumber(groups[position], KeyType.DOUBLE, Double.doubleToLongBits(value));
    }
  }

  private static void splitMissing(boolean[] hasValue, int[] groups, KeyIndex index) {
    int lastParent = -1;
    int lastIndex = 0;
    for (int position = 0; position < hasValue.length; position++) {
      if (!hasValue[position]) {
        if (groups[position] != lastParent) {
          lastParent = groups[position];
          lastIndex = index.queueNumber(lastParent, KeyType.MISSING, 0);
        }
        groups[position] = lastIndex;
      }
    }
  }

  private void splitByCode(
      ColumnValues values,
      int[] valueCodes,
      int codeCount,
      int[] groups,
      int parentCount,
      KeyQueue queue) {
    int[] positions = values.positions();
    int valueCount = values.size();
    if ((long) parentCount * codeCount > (long) MAX_CACHE_ENTRIES_PER_ROW * valueCount) {
      for (int i = 0; i < valueCount; i++) {
        groups[positions[i]] = queue.queueKey(groups[positions[i]], valueCodes[i]);
      }
      return;
    }
    int[] keyIndexes = clearCache(parentCount * codeCount);
    for (int i = 0; i < valueCount; i++) {
      int parent = groups[positions[i]];
      int entry = parent * codeCount + valueCodes[i];
      if (keyIndexes[entry] < 0) {
        keyIndexes[entry] = queue.queueKey(parent, valueCodes[i]);
      }
      groups[positions[i]] = keyIndexes[entry];
    }
  }

  private int[] clearCache(int length) {
    cache = reserveArray(cache, length);
    Arrays.fill(cache, 0, length, -1);
    return cache;
  }

  private int[] reserveCodes(int length) {
    codes = reserveArray(codes, length);
    return codes;
  }

  private int[] reserveArray(int[] array, int length) {
    if (array.length >= length) {
      return array;
    }
    int capacity = length + length / 8;
    memory.addBytes((long) Integer.BYTES * (capacity - array.length));
    return new int[capacity];
  }
}
