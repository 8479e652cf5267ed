package dev.baton.jobs.rule;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.scan.Aggregate;
import dev.baton.scan.RowFilter;
import dev.baton.scan.RowSelection;
import java.util.BitSet;
import java.util.List;

/**
 * Selects rows of one block by a plan's conditions, each of which it evaluates at most once. Not
 * thread-safe.
 */
final class BlockScan {
  private final Block block;
  private final RowSelection scratch;
  private final List<RowFilter> conditions;
  private final Column sampleRates;
  private final BitSet[] matchesByCondition;
  private final BitSet selected;

  BlockScan(Block block, RowSelection scratch, List<RowFilter> conditions) {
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

  void addRowsTo(Aggregate aggregate) {
    scratch.selectRows(block, selected);
    aggregate.addRows(block, scratch);
  }

  private BitSet getMatches(int conditionIndex) {
    if (matchesByCondition[conditionIndex] == null) {
      conditions.get(conditionIndex).selectRows(block, scratch);
      BitSet matches = new BitSet(block.rowCount());
      if (scratch.size() == block.rowCount()) {
        matches.set(0, block.rowCount());
      } else {
        for (int position = 0; position < scratch.size(); position++) {
          matches.set(scratch.getRow(position));
        }
      }
      matchesByCondition[conditionIndex] = matches;
    }
    return matchesByCondition[conditionIndex];
  }
}
