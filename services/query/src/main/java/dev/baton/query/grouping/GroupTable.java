package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.query.spec.Grouping;
import dev.baton.query.spec.TimeRange;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowFilter;
import dev.baton.scan.RowSelection;
import dev.baton.scan.aggregate.CalculationFilters;
import dev.baton.scan.aggregate.CalculationState;
import dev.baton.scan.metric.MetricMode;
import dev.baton.scan.metric.SeriesStarts;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mergeable state of a grouped aggregation. Each breakdown is one level of keys, and the IDs of
 * the last are the groups. A cell holds aggregate state: it is a group, or with a series one time
 * bucket of a group. Not thread-safe.
 */
public final class GroupTable {
  private final Grouping grouping;
  private final CalculationFilters filters;
  private final List<byte[]> fields;
  private final List<KeyIndex> levels;
  private final AccumulatorSet cells;
  private final GroupSplitter splitter;
  private final TimeRange range;
  private final MetricMode mode;
  private final MemoryMeter memory;

  /** One cell that takes the expired buckets, because only decoding finds the end of a state. */
  private @Nullable AccumulatorSet droppedCells;

  public GroupTable(
      Grouping grouping,
      CalculationFilters filters,
      TimeRange range,
      boolean isMetricPass,
      MemoryMeter memory) {
    this.filters = filters;
    this.range = range;
    this.mode = grouping.selectMetricMode(isMetricPass);
    this.memory = memory;
    this.splitter = new GroupSplitter(memory);
    this.grouping = grouping;
    this.fields = grouping.breakdowns().stream().map(field -> field.getBytes(UTF_8)).toList();
    this.levels =
        Stream.generate(() -> new KeyIndex(memory))
            .limit(fields.size() + (hasSeries() ? 1L : 0L))
            .toList();
    this.cells = new AccumulatorSet(grouping, filters, mode, this::countCellSeconds, memory);
  }

  public void addRows(Block block, RowSelection rows) {
    if (rows.size() == 0) {
      return;
    }
    int[] ids = rows.clearCells();
    int idCount = 1;
    for (int level = 0; level < levels.size(); level++) {
      KeyIndex index = levels.get(level);
      if (level < fields.size()) {
        splitter.splitByField(block.findColumns(fields.get(level)), rows, ids, idCount, index);
      } else {
        splitter.splitByTime(block, grouping.granularitySeconds(), rows, ids, idCount, index);
      }
      int[] queuedIds = index.collectIds();
      for (int position = 0; position < rows.size(); position++) {
        ids[position] = queuedIds[ids[position]];
      }
      idCount = index.keys().size();
    }
    cells.reserveCells(idCount);
    long[] weights = grouping.usageMode() ? rows.fillWeights(1) : rows.readSampleRates(block);
    cells.states().forEach(state -> state.addRows(block, rows, ids, weights));
  }

  /** Takes rows from before the time range, whose points precede those within it. */
  public void addBaselineRows(Block block, RowSelection rows, SeriesStarts starts) {
    int firstBucket =
        hasSeries() ? (int) Math.floorDiv(range.startSeconds(), grouping.granularitySeconds()) : 0;
    cells.states().forEach(state -> state.addBaselineRows(block, rows, firstBucket, starts));
  }

  /** See {@link CalculationState#addExcludedRows}. */
  public void addExcludedRows(Block block, RowSelection rows, RowFilter scope) {
    if (rows.size() == 0) {
      return;
    }
    int[] buckets = rows.clearCells();
    if (hasSeries()) {
      long[] timesNs = rows.readValues(block.timeColumn()).longs();
      for (int position = 0; position < rows.size(); position++) {
        buckets[position] =
            (int) GroupSplitter.computeBucket(timesNs[position], grouping.granularitySeconds());
      }
    }
    cells.states().forEach(state -> state.addExcludedRows(block, rows, buckets, scope));
  }

  /** See {@link CalculationState#writeTrailer}. */
  public void writeTrailer(CodedOutputStream output) throws IOException {
    for (CalculationState state : cells.states()) {
      state.writeTrailer(output);
    }
  }

  public void mergeTrailer(CodedInputStream input) throws IOException {
    for (CalculationState state : cells.states()) {
      state.mergeTrailer(input);
    }
  }

  /** After the last merge, adds the increases of one series. Returns false if none was left. */
  public boolean resolveNextSeries(SeriesStarts starts) {
    return cells.states().stream().anyMatch(state -> state.resolveNextSeries(starts));
  }

  public void writeState(CodedOutputStream output) throws IOException {
    for (KeyIndex level : levels) {
      level.keys().writeKeys(output);
    }
    for (CalculationState state : cells.states()) {
      state.writeCells(countIds(levels.size()), output);
    }
  }

  public void mergeState(CodedInputStream input) throws IOException {
    int[] ids = {0};
    for (KeyIndex level : levels) {
      ids = level.mergeKeys(input, ids);
    }
    cells.reserveCells(countIds(levels.size()));
    for (CalculationState state : cells.states()) {
      state.mergeCells(ids, input);
    }
  }

  /**
   * Adds the time buckets that start within {@code keptRange}, of a state whose granularity is
   * {@code bucketSeconds}. This table has that granularity or none, and derives no metrics.
   */
  public void mergeBuckets(CodedInputStream input, long bucketSeconds, TimeRange keptRange)
      throws IOException {
    BucketKeys keys = new BucketKeys(input, fields.size() + 1, memory);
    keys.retainBuckets(bucketSeconds, keptRange);
    int[] ids = keys.mergeInto(levels);
    cells.reserveCells(countIds(levels.size()));
    for (int index = 0; index < cells.states().size(); index++) {
      for (int id : ids) {
        AccumulatorSet target = id == BucketKeys.DROPPED ? getDroppedCells() : cells;
        target.states().get(index).mergeCell(Math.max(id, 0), input);
      }
    }
    keys.releaseMemory();
  }

  private AccumulatorSet getDroppedCells() {
    if (droppedCells == null) {
      droppedCells = new AccumulatorSet(grouping, filters, mode, _ -> 0, memory);
    }
    return droppedCells;
  }

  Grouping grouping() {
    return grouping;
  }

  MemoryMeter memory() {
    return memory;
  }

  AccumulatorSet cells() {
    return cells;
  }

  public int groupCount() {
    return countIds(fields.size());
  }

  public int cellCount() {
    return countIds(levels.size());
  }

  /** Returns each cell's group and bucket number; empty without a series. */
  KeyList getTimeBuckets() {
    return hasSeries() ? levels.getLast().keys() : new KeyList(memory);
  }

  @Nullable Object getBreakdownValue(int group, int breakdown) {
    return levels.get(breakdown).keys().getValue(findKey(group, breakdown));
  }

  /** Copies no text, because many groups may share one long value. */
  @Nullable Object viewBreakdownValue(int group, int breakdown) {
    return levels.get(breakdown).keys().viewValue(findKey(group, breakdown));
  }

  private int findKey(int group, int breakdown) {
    int id = group;
    for (int level = fields.size() - 1; level > breakdown; level--) {
      id = levels.get(level).keys().getParent(id);
    }
    return id;
  }

  /** After the last merge, returns the state of each group over all time buckets. */
  AccumulatorSet computeTotals() {
    AccumulatorSet totals = hasSeries() ? mergeTimeBuckets() : cells;
    // A level's total has its last values in the range, not the sum of its time buckets.
    totals.states().forEach(state -> state.resolveLevels(_ -> 0));
    // The low bits identify a bucket, because a range has only about 1,000.
    cells.states().forEach(state -> state.resolveLevels(cell -> (int) getBucket(cell)));
    return totals;
  }

  private AccumulatorSet mergeTimeBuckets() {
    AccumulatorSet totals =
        new AccumulatorSet(grouping, filters, mode, _ -> range.countSeconds(), memory);
    memory.addBytes((long) Integer.BYTES * getTimeBuckets().size());
    totals.reserveCells(groupCount());
    int[] groups =
        IntStream.range(0, getTimeBuckets().size()).map(getTimeBuckets()::getParent).toArray();
    totals.addCells(cells, groups);
    return totals;
  }

  /** The first and the last time bucket may lie partly outside the range. */
  private long countCellSeconds(int cell) {
    if (!hasSeries()) {
      return range.countSeconds();
    }
    long startSeconds = getBucket(cell) * grouping.granularitySeconds();
    return Math.min(range.endSeconds(), startSeconds + grouping.granularitySeconds())
        - Math.max(range.startSeconds(), startSeconds);
  }

  private long getBucket(int cell) {
    return hasSeries() ? (Long) requireNonNull(getTimeBuckets().getValue(cell)) : 0;
  }

  private boolean hasSeries() {
    return grouping.granularitySeconds() > 0;
  }

  private int countIds(int levelCount) {
    return levelCount == 0 ? 1 : levels.get(levelCount - 1).keys().size();
  }
}
