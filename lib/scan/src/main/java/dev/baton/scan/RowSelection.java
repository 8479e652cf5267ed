package dev.baton.scan;

import dev.baton.block.Block;
import dev.baton.block.Column;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A subset of one block's rows, in ascending order, and the buffers for reading it. An index into
 * the selection is called a position. A thread reuses one instance for all blocks.
 */
public final class RowSelection {
  private final ColumnValues values = new ColumnValues();
  private int[] identity = new int[0];
  private int[] rowBuffer = new int[0];
  private int[] cells = new int[0];
  private long[] weights = new long[0];
  private byte[] matches = new byte[0];
  private int[] rows = identity;
  private int size;

  public int size() {
    return size;
  }

  public int getRow(int position) {
    return rows[position];
  }

  public void selectAll(Block block) {
    int[] reserved = Buffers.reserve(identity, block.rowCount());
    if (reserved.length != identity.length) {
      Arrays.setAll(reserved, row -> row);
      identity = reserved;
    }
    rows = identity;
    size = block.rowCount();
  }

  /** Keeps the rows whose time is from {@code minTimeNs} to {@code maxTimeNs}, both inclusive. */
  public void retainTimeRange(Block block, long minTimeNs, long maxTimeNs) {
    if (size > 0 && (block.minTimeNs() < minTimeNs || block.maxTimeNs() > maxTimeNs)) {
      byte[] flags = clearMatches();
      readValues(block.timeColumn()).markLongRange(minTimeNs, maxTimeNs, flags);
      retainMatches(flags, false);
    }
  }

  /** Decodes the selected values of {@code column}. The result is valid until the next read. */
  public ColumnValues readValues(Column column) {
    locateValues(column).decodeValues(column);
    return values;
  }

  /** Like {@link #readValues}, but finds only the positions of the values. */
  public ColumnValues locateValues(Column column) {
    values.locateValues(column, rows, size, identity);
    return values;
  }

  /** Returns the sample rate at each position. */
  public long[] readSampleRates(Block block) {
    Column rates = block.sampleRateColumn();
    if (rates.isConstant()) {
      return fillWeights(rates.minLong());
    }
    weights = Buffers.reserve(weights, size);
    System.arraycopy(readValues(rates).longs(), 0, weights, 0, size);
    return weights;
  }

  /** Returns the buffer of {@link #readSampleRates} with {@code weight} at each position. */
  public long[] fillWeights(long weight) {
    weights = Buffers.reserve(weights, size);
    Arrays.fill(weights, 0, size, weight);
    return weights;
  }

  /** Returns a buffer that assigns each position to cell 0. */
  public int[] clearCells() {
    cells = Buffers.reserve(cells, size);
    Arrays.fill(cells, 0, size, 0);
    return cells;
  }

  /** Returns the number of events that the selected rows stand for. */
  public long sumSampleRates(Block block) {
    return size == 0 ? 0 : Arrays.stream(readSampleRates(block), 0, size).sum();
  }

  /** Selects the rows of {@code block} whose bits are set. */
  public void selectRows(Block block, BitSet selected) {
    selectAll(block);
    if (selected.cardinality() < size) {
      rowBuffer = Buffers.reserve(rowBuffer, size);
      rows = rowBuffer;
      size = 0;
      for (int row = selected.nextSetBit(0); row >= 0; row = selected.nextSetBit(row + 1)) {
        rows[size++] = row;
      }
    }
  }

  void selectNone() {
    size = 0;
  }

  /** Returns a buffer with the flag 0 at each position. */
  public byte[] clearMatches() {
    matches = Buffers.reserve(matches, size);
    Arrays.fill(matches, 0, size, (byte) 0);
    return matches;
  }

  /** Keeps the positions whose flag is 1, or 0 if {@code isNegated}. */
  public void retainMatches(byte[] flags, boolean isNegated) {
    int[] source = rows;
    int[] target = Buffers.reserve(rowBuffer, size);
    int inversion = isNegated ? 1 : 0;
    int count = 0;
    int position = 0;
    long wordInversion = inversion * 0x0101010101010101L;
    for (; position <= size - Long.SIZE; position += Long.SIZE) {
      long kept = 0;
      for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
        long word = Buffers.getLong(flags, position + offset) ^ wordInversion;
        // The product's top byte has the lowest bit of each of the word's bytes.
        kept |= ((word * 0x0102040810204080L) >>> 56) << offset;
      }
      for (; kept != 0; kept &= kept - 1) {
        target[count++] = source[position + Long.numberOfTrailingZeros(kept)];
      }
    }
    for (; position < size; position++) {
      target[count] = source[position];
      count += flags[position] ^ inversion;
    }
    rowBuffer = target;
    rows = target;
    size = count;
  }
}
