package dev.baton.scan.aggregate;

import dev.baton.scan.MemoryMeter;
import java.util.Arrays;

/**
 * The first few samples of each cell, as linked lists in shared arrays. A breakdown by an ID has
 * millions of such cells, and an object for each would stop the node for seconds in every garbage
 * collection.
 */
final class SampleLists {
  static final int CELL_BYTES = Integer.BYTES + 1;

  private static final int MAX_LENGTH = 16;
  private static final long SAMPLE_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** Takes one sample. */
  @FunctionalInterface
  interface SampleConsumer {
    void acceptSample(long bits, long weight);
  }

  private final MemoryMeter memory;
  private byte[] lengths = new byte[0];
  private int[] lastIndexes = new int[0];
  private long[] values = new long[0];
  private long[] weights = new long[0];
  private int[] previousIndexes = new int[0];
  private int sampleCount;

  SampleLists(MemoryMeter memory) {
    this.memory = memory;
  }

  /** Returns false, and adds nothing, if the cell's list is full. */
  boolean addSample(int cell, long bits, long weight) {
    if (lengths[cell] == MAX_LENGTH) {
      return false;
    }
    if (sampleCount == values.length) {
      int capacity = sampleCount + sampleCount / 2 + 1;
      memory.addBytes(SAMPLE_BYTES * (capacity - sampleCount));
      values = Arrays.copyOf(values, capacity);
      weights = Arrays.copyOf(weights, capacity);
      previousIndexes = Arrays.copyOf(previousIndexes, capacity);
    }
    values[sampleCount] = bits;
    weights[sampleCount] = weight;
    previousIndexes[sampleCount] = lastIndexes[cell];
    lastIndexes[cell] = sampleCount++;
    lengths[cell]++;
    return true;
  }

  /** Visits the cell's samples in the order of their addition. */
  void forEachSample(int cell, SampleConsumer consumer) {
    visitSamples(lastIndexes[cell], lengths[cell], consumer);
  }

  void resizeArrays(int length) {
    lengths = Arrays.copyOf(lengths, length);
    lastIndexes = Arrays.copyOf(lastIndexes, length);
  }

  private void visitSamples(int lastIndex, int count, SampleConsumer consumer) {
    if (count > 0) {
      visitSamples(previousIndexes[lastIndex], count - 1, consumer);
      consumer.acceptSample(values[lastIndex], weights[lastIndex]);
    }
  }
}
