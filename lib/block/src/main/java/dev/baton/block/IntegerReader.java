package dev.baton.block;

import java.util.Arrays;

/**
 * Decodes a list that {@link IntegerCodec} encoded. A reader of a block in a file is valid until
 * its thread reads from any block again.
 */
public sealed interface IntegerReader
    permits IntegerReader.Runs, IntegerReader.Indexes, PackedIntegers {
  int size();

  /** Writes each value plus {@code addend} to {@code target}, from index {@code start}. */
  void readLongs(long addend, long[] target, int start);

  /** Writes the values, which must each fit an int, to the start of {@code target}. */
  void readInts(int[] target);

  /**
   * Sets {@code target[i]} to the value at {@code indexes[i]}, for {@code count} ascending indexes.
   */
  void gatherLongs(int[] indexes, int count, long[] target);

  /** The list in which each value is its index. */
  record Indexes(int size) implements IntegerReader {
    @Override
    public void readLongs(long addend, long[] target, int start) {
      for (int i = 0; i < size; i++) {
        target[start + i] = addend + i;
      }
    }

    @Override
    public void readInts(int[] target) {
      for (int i = 0; i < size; i++) {
        target[i] = i;
      }
    }

    @Override
    public void gatherLongs(int[] indexes, int count, long[] target) {
      for (int i = 0; i < count; i++) {
        target[i] = indexes[i];
      }
    }
  }

  /** Runs of equal values, which callers can process without expanding them. */
  final class Runs implements IntegerReader {
    private final long[] lengths;
    private final long[] values;
    private final int size;

    Runs(long value, int size) {
      this.lengths = new long[] {size};
      this.values = new long[] {value};
      this.size = size;
    }

    /** Reads from {@code input}, which is at the run count. */
    Runs(ByteReader input, int size) {
      int runCount = input.readCount();
      this.lengths = new long[runCount];
      this.values = new long[runCount];
      this.size = size;
      IntegerCodec.openReader(input, runCount).readLongs(0, lengths, 0);
      IntegerCodec.openReader(input, runCount).readLongs(0, values, 0);
    }

    public int runCount() {
      return values.length;
    }

    public int getLength(int run) {
      return (int) lengths[run];
    }

    public long getValue(int run) {
      return values[run];
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public void readLongs(long addend, long[] target, int start) {
      for (int run = 0, from = start; run < values.length; from += getLength(run++)) {
        Arrays.fill(target, from, from + getLength(run), values[run] + addend);
      }
    }

    @Override
    public void readInts(int[] target) {
      for (int run = 0, from = 0; run < values.length; from += getLength(run++)) {
        Arrays.fill(target, from, from + getLength(run), (int) values[run]);
      }
    }

    @Override
    public void gatherLongs(int[] indexes, int count, long[] target) {
      int run = 0;
      long runEnd = lengths[0];
      for (int i = 0; i < count; i++) {
        while (indexes[i] >= runEnd) {
          runEnd += lengths[++run];
        }
        target[i] = values[run];
      }
    }
  }
}
