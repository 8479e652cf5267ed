package dev.baton.jobs.rule;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.scan.RowSelection;
import java.util.BitSet;
import java.util.List;

/** Selects rows of one block by a plan's conditions, whose matches it caches. Not thread-safe. */
final class BlockScan {
  /** Past this, a condition that is not cached is evaluated at each use. */
  private static final int MAX_CACHED_BYTES = 1 << 20;

  private final Block block;
  private final RowSelection scratch;
  private final List<LazyRowFilter> conditions;
  private final Column sampleRates;
  private final BitSet[] matchesByCondition;
  private final BitSet selected;
  private int cachedBytes;

  BlockScan(Block block, RowSelection scratch, List<LazyRowFilter> conditions) {
    this.block = block;
    this.scratch = scratch;
    this.conditions = conditions;
    sampleRates = block.sampleRateColumn();
    matchesByCondition = new BitSet[conditions.size()];
    selected = new BitSet(block.rowCount());
  }

  /** Selects the rows that meet all of the conditions, and returns whether there are any. */
  boolean selectRows(int[] conditionIndexes) {
    selected.set(0, block.rowCount());
    return retainRows(conditionIndexes);
  }

  /** Like {@link #selectRows}, but only among the rows that are already selected. */
  boolean retainRows(int[] conditionIndexes) {
    for (int i = 0; i < conditionIndexes.length && !selected.isEmpty(); i++) {
      selected.and(getMatches(conditionIndexes[i]));
    }
    return !selected.isEmpty();
  }

  int countRows() {
    return selected.cardinality();
  }

  long sumSampleRates() {
    if (sampleRates.isConstant()) {
      return sampleRates.minLong() * countRows();
    }
    scratch.selectRows(block, selected);
    return scratch.sumSampleRates(block);
  }

  void addRowsTo(Aggregation aggregation) {
    aggregation.addRows(block, selected, scratch);
  }

  private BitSet getMatches(int conditionIndex) {
    if (matchesByCondition[conditionIndex] != null) {
      return matchesByCondition[conditionIndex];
    }
    conditions.get(conditionIndex).getFilter().selectRows(block, scratch);
    BitSet matches = new BitSet(block.rowCount());
    if (scratch.size() == block.rowCount()) {
      matches.set(0, block.rowCount());
    } else {
      for (int position = 0; position < scratch.size(); position++) {
        matches.set(scratch.getRow(position));
      }
    }
    if (cachedBytes < MAX_CACHED_BYTES) {
      cachedBytes += matches.size() / Byte.SIZE;
      matchesByCondition[conditionIndex] = matches;
    }
    return matches;
  }
}
