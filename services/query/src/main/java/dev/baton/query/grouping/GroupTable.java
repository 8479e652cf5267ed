package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.query.spec.Grouping;
import dev.baton.scan.RowSelection;
import dev.baton.scan.aggregate.StateEncoding;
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
  private final List<byte[]> fields;
  private final List<KeyIndex> levels;
  private final AccumulatorSet cells;
  private final GroupSplitter splitter = new GroupSplitter();

  public GroupTable(Grouping grouping) {
    this.grouping = grouping;
    this.fields = grouping.breakdowns().stream().map(field -> field.getBytes(UTF_8)).toList();
    this.levels =
        Stream.generate(KeyIndex::new).limit(fields.size() + (hasSeries() ? 1L : 0L)).toList();
    this.cells = new AccumulatorSet(grouping.calculations());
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
    cells.addRows(
        block, rows, ids, grouping.usageMode() ? rows.fillWeights(1) : rows.readSampleRates(block));
  }

  public byte[] toBytes() {
    return StateEncoding.encodeState(this::writeState);
  }

  public void mergeBytes(byte[] bytes) {
    StateEncoding.decodeState(bytes, this::mergeState);
  }

  private void writeState(CodedOutputStream output) throws IOException {
    for (KeyIndex level : levels) {
      level.keys().writeKeys(output);
    }
    cells.writeCells(countIds(levels.size()), output);
  }

  private void mergeState(CodedInputStream input) throws IOException {
    int[] ids = {0};
    for (KeyIndex level : levels) {
      ids = level.mergeKeys(input, ids);
    }
    cells.reserveCells(countIds(levels.size()));
    cells.mergeCells(ids, input);
  }

  public long estimateBytes() {
    return cells.estimateBytes() + levels.stream().mapToLong(KeyIndex::estimateBytes).sum();
  }

  Grouping grouping() {
    return grouping;
  }

  AccumulatorSet cells() {
    return cells;
  }

  public int groupCount() {
    return countIds(fields.size());
  }

  /** Returns each cell's group and bucket number; empty without a series. */
  KeyList getTimeBuckets() {
    return hasSeries() ? levels.getLast().keys() : new KeyList();
  }

  @Nullable Object getBreakdownValue(int group, int breakdown) {
    int id = group;
    for (int level = fields.size() - 1; level > breakdown; level--) {
      id = levels.get(level).keys().getParent(id);
    }
    return levels.get(breakdown).keys().getValue(id);
  }

  /** Returns the state of each group over all time buckets. */
  AccumulatorSet computeTotals() {
    if (!hasSeries()) {
      return cells;
    }
    AccumulatorSet totals = new AccumulatorSet(grouping.calculations());
    totals.reserveCells(groupCount());
    int[] groups =
        IntStream.range(0, getTimeBuckets().size()).map(getTimeBuckets()::getParent).toArray();
    StateEncoding.decodeState(
        StateEncoding.encodeState(output -> cells.writeCells(groups.length, output)),
        input -> totals.mergeCells(groups, input));
    return totals;
  }

  private boolean hasSeries() {
    return grouping.granularitySeconds() > 0;
  }

  private int countIds(int levelCount) {
    return levelCount == 0 ? 1 : levels.get(levelCount - 1).keys().size();
  }
}
