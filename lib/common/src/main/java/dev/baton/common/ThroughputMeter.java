package dev.baton.common;

/** Measures the bytes of the last second, and their recent peak. Not thread-safe. */
public final class ThroughputMeter {
  private static final long BUCKET_MS = 100;
  private static final int BUCKET_COUNT = 10;
  private static final double PEAK_HALF_LIFE_MS = 5_000;

  private final long[] bucketBytes = new long[BUCKET_COUNT];
  private long bucketNumber = Long.MIN_VALUE / 2;
  private long totalBytes;
  private double peakBytes;

  public void recordBytes(long byteCount, long nowMs) {
    advanceTo(nowMs);
    bucketBytes[Math.floorMod(bucketNumber, BUCKET_COUNT)] += byteCount;
    totalBytes += byteCount;
    peakBytes = Math.max(peakBytes, (double) totalBytes);
  }

  public long measureBytesPerSecond(long nowMs) {
    advanceTo(nowMs);
    return totalBytes;
  }

  public long measurePeakBytesPerSecond(long nowMs) {
    advanceTo(nowMs);
    return (long) peakBytes;
  }

  private void advanceTo(long nowMs) {
    long stepCount = Math.floorDiv(nowMs, BUCKET_MS) - bucketNumber;
    if (stepCount <= 0) {
      return;
    }
    for (long step = 1; step <= Math.min(stepCount, BUCKET_COUNT); step++) {
      int index = Math.floorMod(bucketNumber + step, BUCKET_COUNT);
      totalBytes -= bucketBytes[index];
      bucketBytes[index] = 0;
    }
    bucketNumber += stepCount;
    peakBytes *= Math.pow(0.5, stepCount * (BUCKET_MS / PEAK_HALF_LIFE_MS));
  }
}
