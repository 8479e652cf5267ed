package dev.baton.block;

/** Bit-packed offsets from a base. Narrow values are decoded four to a load. */
final class PackedIntegers implements IntegerReader {
  /** A load that starts inside a byte yields at least 57 bits. */
  private static final int MAX_QUADRUPLE_WIDTH = 14;

  private final byte[] bytes;
  private final long firstBit;
  private final int width;
  private final long mask;
  private final long base;
  private final int size;

  /** Refers to the bits at {@code input}; {@code width} is positive. */
  PackedIntegers(ByteReader input, int width, long base, int size) {
    this.bytes = input.array();
    this.firstBit = input.offset() * 8L;
    this.width = width;
    this.mask = -1L >>> (Long.SIZE - width);
    this.base = base;
    this.size = size;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void readLongs(long addend, long[] target, int start) {
    long offset = base + addend;
    long bit = firstBit;
    int i = start;
    for (int end = start + countQuadrupleValues(); i < end; i += 4, bit += 4L * width) {
      long word = loadBits(bit);
      target[i] = offset + (word & mask);
      target[i + 1] = offset + ((word >>> width) & mask);
      target[i + 2] = offset + ((word >>> (2 * width)) & mask);
      target[i + 3] = offset + ((word >>> (3 * width)) & mask);
    }
    for (; i < start + size; i++, bit += width) {
      target[i] = offset + (loadBits(bit) & mask);
    }
  }

  @Override
  public void readInts(int[] target) {
    long bit = firstBit;
    int i = 0;
    for (int end = countQuadrupleValues(); i < end; i += 4, bit += 4L * width) {
      long word = loadBits(bit);
      target[i] = (int) (base + (word & mask));
      target[i + 1] = (int) (base + ((word >>> width) & mask));
      target[i + 2] = (int) (base + ((word >>> (2 * width)) & mask));
      target[i + 3] = (int) (base + ((word >>> (3 * width)) & mask));
    }
    for (; i < size; i++, bit += width) {
      target[i] = (int) (base + (loadBits(bit) & mask));
    }
  }

  @Override
  public void gatherLongs(int[] indexes, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = base + (loadBits(firstBit + (long) indexes[i] * width) & mask);
    }
  }

  private int countQuadrupleValues() {
    return width <= MAX_QUADRUPLE_WIDTH ? size & ~3 : 0;
  }

  private long loadBits(long bit) {
    return Bytes.getLong(bytes, (int) (bit >>> 3)) >>> (bit & 7);
  }
}
