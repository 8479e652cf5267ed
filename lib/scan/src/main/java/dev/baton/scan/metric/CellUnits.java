package dev.baton.scan.metric;

import dev.baton.block.Block;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** For each cell, a hash of the unit that its data points share. Mergeable; not thread-safe. */
public final class CellUnits {
  /** No point of the cell has a unit. */
  public static final int NONE = 0;

  /** The hash of a unit is negative. */
  private static final int MIXED = 1;

  private final MemoryMeter memory;
  private int[] hashes = new int[0];

  public CellUnits(MemoryMeter memory) {
    this.memory = memory;
  }

  public void addRows(MetricField field, Block block, RowSelection rows, int[] cells) {
    if (field.isCount()) {
      return;
    }
    @Nullable String[] units = new PointFields(block, rows).readTexts(MetricField.UNIT);
    for (int position = 0; position < units.length; position++) {
      String unit = units[position];
      if (unit != null) {
        addHash(cells[position], unit.hashCode() | Integer.MIN_VALUE);
      }
    }
  }

  /** Merges a result of {@link #getHash} into {@code cell}. */
  public void addHash(int cell, int hash) {
    if (hash == NONE) {
      return;
    }
    if (cell >= hashes.length) {
      int length = 2 * cell + 1;
      memory.addBytes((long) Integer.BYTES * (length - hashes.length));
      hashes = Arrays.copyOf(hashes, length);
    }
    hashes[cell] = hashes[cell] == NONE || hashes[cell] == hash ? hash : MIXED;
  }

  public int getHash(int cell) {
    return cell < hashes.length ? hashes[cell] : NONE;
  }

  public boolean isMixed(int cell) {
    return getHash(cell) == MIXED;
  }
}
