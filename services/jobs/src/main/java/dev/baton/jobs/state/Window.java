package dev.baton.jobs.state;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.PartialAggregate;
import java.math.BigInteger;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A rule's recent tallies, in buckets of time. Buckets are kept encoded, because a decoded sketch
 * takes up to eight times the memory.
 */
final class Window {
  private static final int MAX_BUCKETS_PER_RANGE = 120;
  private static final int MAX_SKETCHES_PER_RANGE = 20;

  /** Holds a whole range of the largest sketches, and three more. */
  private static final int MAX_CLOSED_BYTES = 400 << 10;

  private final Measurement measurement;
  private final int rangeSeconds;
  private final int bucketSeconds;
  private final NavigableMap<Long, byte[]> bucketsByStartSecond = new TreeMap<>();

  /** The bucket that was last added to, which is not in {@link #bucketsByStartSecond}. */
  private @Nullable PartialAggregate openBucket;

  private long openStartSecond;

  /**
   * Creates a window whose sums are exact at multiples of {@code frequencySeconds}, if that takes
   * few enough buckets.
   *
   * @param encoded the buckets of an earlier window of the same measurement, of any range
   */
  Window(Measurement measurement, int rangeSeconds, int frequencySeconds, byte[] encoded) {
    this.measurement = measurement;
    this.rangeSeconds = rangeSeconds;
    bucketSeconds =
        Math.max(
            BigInteger.valueOf(rangeSeconds).gcd(BigInteger.valueOf(frequencySeconds)).intValue(),
            Math.ceilDiv(
                rangeSeconds,
                measurement.hasSketch() ? MAX_SKETCHES_PER_RANGE : MAX_BUCKETS_PER_RANGE));
    Varints.readEntries(encoded, input -> openBucketAt(input.readInt64()).mergeFrom(input));
    closeBucket();
  }

  /**
   * Adds {@code tally}, and discards the buckets that no range with an end from {@code
   * minEndSecond} includes, or that exceed {@link #MAX_CLOSED_BYTES}.
   *
   * @return the last end of a range that lost a bucket to that limit, if not before {@code
   *     minEndSecond}
   */
  OptionalLong addTally(long second, PartialAggregate tally, long minEndSecond) {
    long previousStartSecond = openStartSecond;
    openBucketAt(second).merge(tally);
    long minStartSecond = getBucketStart(minEndSecond - rangeSeconds);
    // With sketches, the result must not depend on which bucket was open: a snapshot omits that.
    if (openStartSecond != previousStartSecond || measurement.hasSketch()) {
      bucketsByStartSecond.headMap(minStartSecond).clear();
    }
    return measurement.hasSketch() ? discardExcessBuckets() : OptionalLong.empty();
  }

  /** Merges the buckets that overlap the range that ends before {@code endSecond}. */
  PartialAggregate sumRange(long endSecond) {
    closeBucket();
    PartialAggregate sum = new PartialAggregate(measurement);
    bucketsByStartSecond
        .subMap(getBucketStart(endSecond - rangeSeconds), endSecond)
        .values()
        .forEach(bucket -> Varints.readEntries(bucket, sum::mergeFrom));
    return sum;
  }

  int bucketSeconds() {
    return bucketSeconds;
  }

  byte[] toBytes() {
    closeBucket();
    return Varints.writeBytes(output -> {
      for (Map.Entry<Long, byte[]> bucket : bucketsByStartSecond.entrySet()) {
        output.writeInt64NoTag(bucket.getKey());
        output.writeRawBytes(bucket.getValue());
      }
    });
  }

  private OptionalLong discardExcessBuckets() {
    long byteCount = 0;
    for (Map.Entry<Long, byte[]> bucket : bucketsByStartSecond.descendingMap().entrySet()) {
      byteCount += bucket.getValue().length;
      if (byteCount > MAX_CLOSED_BYTES) {
        long retainedSecond = bucket.getKey() + bucketSeconds;
        bucketsByStartSecond.headMap(retainedSecond).clear();
        return OptionalLong.of(retainedSecond + rangeSeconds - 1);
      }
    }
    return OptionalLong.empty();
  }

  private PartialAggregate openBucketAt(long second) {
    long startSecond = getBucketStart(second);
    if (openBucket != null && openStartSecond == startSecond) {
      return openBucket;
    }
    closeBucket();
    PartialAggregate bucket = new PartialAggregate(measurement);
    byte[] encoded = bucketsByStartSecond.remove(startSecond);
    if (encoded != null) {
      Varints.readEntries(encoded, bucket::mergeFrom);
    }
    openBucket = bucket;
    openStartSecond = startSecond;
    return bucket;
  }

  private void closeBucket() {
    if (openBucket != null) {
      bucketsByStartSecond.put(openStartSecond, Varints.writeBytes(openBucket::writeTo));
      openBucket = null;
    }
  }

  private long getBucketStart(long second) {
    return second - Math.floorMod(second, bucketSeconds);
  }
}
