package dev.baton.scan.aggregate;

/**
 * The exact weighted count of the values between two bounds, of which the one nearer to zero is
 * inclusive. Each power of two has eight buckets, and zero has its own, so all groups and time
 * buckets share their bounds.
 */
public record HeatmapBucket(double lower, double upper, long count) {
  private static final long WIDTH_IN_ULPS = 1L << 49;

  static HeatmapBucket ofValue(double value, long count) {
    long innerBits = Double.doubleToRawLongBits(Math.abs(value)) & -WIDTH_IN_ULPS;
    double inner = Double.longBitsToDouble(innerBits);
    double outer =
        value == 0
            ? 0
            : Math.min(Double.MAX_VALUE, Double.longBitsToDouble(innerBits + WIDTH_IN_ULPS));
    return value < 0
        ? new HeatmapBucket(-outer, -inner, count)
        : new HeatmapBucket(inner, outer, count);
  }
}
