package dev.baton.scan;

import java.util.Arrays;

/**
 * Finds a non-empty byte pattern. It tests eight offsets at once for the pattern's first, middle
 * and last bytes.
 */
final class SubstringSearch {
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7F * EACH_BYTE;

  private SubstringSearch() {}

  /** Returns the offset of the first occurrence within {@code start} to {@code end}, or -1. */
  static int findPattern(byte[] text, int start, int end, byte[] pattern) {
    int last = pattern.length - 1;
    int middle = last / 2;
    long firstBytes = Byte.toUnsignedLong(pattern[0]) * EACH_BYTE;
    long middleBytes = Byte.toUnsignedLong(pattern[middle]) * EACH_BYTE;
    long lastBytes = Byte.toUnsignedLong(pattern[last]) * EACH_BYTE;
    int offset = start;
    for (; offset <= end - last - Long.BYTES; offset += Long.BYTES) {
      long differences =
          (Buffers.getLong(text, offset) ^ firstBytes)
              | (Buffers.getLong(text, offset + middle) ^ middleBytes)
              | (Buffers.getLong(text, offset + last) ^ lastBytes);
      long zeroBytes = ~(((differences & LOW_BITS) + LOW_BITS) | differences | LOW_BITS);
      for (; zeroBytes != 0; zeroBytes &= zeroBytes - 1) {
        int candidate = offset + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
        if (isMatch(text, candidate, pattern)) {
          return candidate;
        }
      }
    }
    for (; offset < end - last; offset++) {
      if (isMatch(text, offset, pattern)) {
        return offset;
      }
    }
    return -1;
  }

  private static boolean isMatch(byte[] text, int offset, byte[] pattern) {
    return Arrays.equals(text, offset, offset + pattern.length, pattern, 0, pattern.length);
  }
}
