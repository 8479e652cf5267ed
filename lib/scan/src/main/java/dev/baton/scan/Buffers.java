package dev.baton.scan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Sizes reusable arrays. A replaced array loses its contents, and one that an oversized block
 * needed is not retained.
 */
final class Buffers {
  private static final int MAX_RETAINED_LENGTH = 1 << 18;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Buffers() {}

  /** Returns the eight bytes at {@code offset}, little-endian. */
  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static byte[] reserve(byte[] array, int length) {
    return isReusable(array.length, length) ? array : new byte[roundLength(length)];
  }

  static int[] reserve(int[] array, int length) {
    return isReusable(array.length, length) ? array : new int[roundLength(length)];
  }

  static long[] reserve(long[] array, int length) {
    return isReusable(array.length, length) ? array : new long[roundLength(length)];
  }

  static double[] reserve(double[] array, int length) {
    return isReusable(array.length, length) ? array : new double[roundLength(length)];
  }

  private static boolean isReusable(int capacity, int length) {
    return capacity >= length && capacity <= Math.max(MAX_RETAINED_LENGTH, 2 * length);
  }

  private static int roundLength(int length) {
    return length + length / 8;
  }
}
