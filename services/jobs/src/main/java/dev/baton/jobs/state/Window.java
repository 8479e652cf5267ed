package dev.baton.jobs.state;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.PartialAggregate;
import dev.baton.jobs.rule.Subtotal;
import dev.baton.scan.aggregate.StateEncoding;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;

/**
 * A rule's recent subtotals, in buckets of time. Thread-safe: the state's thread adds subtotals
 * while others evaluate. Sums merge their aggregates outside the lock.
 */
final class Window {
  static final int MAX_BUCKETS_PER_RANGE = 120;
  private static final int MAX_SKETCHES_PER_RANGE = 20;

  /** A window has the memory for a whole range of the largest sketches, and a few more. */
  private static final int MAX_FULL_SKETCH_COUNT = 26;

  /** A range and over an hour of delayed evaluations, with the shortest buckets. */
  private static final int MAX_BUCKET_COUNT = 3_800;

  private final Measurement measurement;
  private final int rangeSeconds;
  private final int bucketSeconds;
  private Buckets buckets;
  private long firstRetainedSecond = Long.MIN_VALUE;

  /**
   * Creates a window whose sums are exact at multiples of {@code frequencySeconds}, if that takes
   * few enough buckets.
   *
   * @param encoded the buckets of an earlier window of the same measurement, of any range
   */
  Window(Measurement measurement, int rangeSeconds, int frequencySeconds, byte[] encoded) {
    this.measurement = measurement;
    this.rangeSeconds = rangeSeconds;
    bucketSeconds = computeBucketSeconds(measurement, rangeSeconds, frequencySeconds);
    buckets = new Buckets(measurement);
    StateEncoding.decodeEntries(
        encoded,
        input -> buckets.addSubtotal(getBucketStart(input.readInt64()), Subtotal.readFrom(input)));
  }

  static int computeBucketSeconds(Measurement measurement, int rangeSeconds, int frequencySeconds) {
    return Math.max(
        BigInteger.valueOf(rangeSeconds).gcd(BigInteger.valueOf(frequencySeconds)).intValue(),
        Math.ceilDiv(
            rangeSeconds,
            measurement.hasSketch() ? MAX_SKETCHES_PER_RANGE : MAX_BUCKETS_PER_RANGE));
  }

  int rangeSeconds() {
    return rangeSeconds;
  }

  int bucketSeconds() {
    return bucketSeconds;
  }

  /**
   * Adds {@code subtotal}, and discards the buckets that no range with an end from {@code
   * minEndSecond} includes, or that exceed the window's memory.
   *
   * @return the last end of a range that lost a bucket for lack of memory
   */
  synchronized OptionalLong addSubtotal(long second, Subtotal subtotal, long minEndSecond) {
    boolean isInLastBucket = buckets.endsWith(getBucketStart(second));
    buckets.addSubtotal(getBucketStart(second), subtotal);
    if (!isInLastBucket || measurement.hasSketch()) {
      discardBefore(getRangeStart(minEndSecond));
    }
    OptionalLong excessSecond = buckets.findExcessBucket(MAX_BUCKET_COUNT, computeMaxBytes());
    if (excessSecond.isEmpty()) {
      return excessSecond;
    }
    long retainedSecond = excessSecond.getAsLong() + bucketSeconds;
    discardBefore(retainedSecond);
    return OptionalLong.of(retainedSecond + rangeSeconds - 1);
  }

  /** Returns whether its buckets take three quarters of its memory. */
  synchronized boolean isNearlyFull() {
    return buckets
        .findExcessBucket(MAX_BUCKET_COUNT / 4 * 3, computeMaxBytes() / 4 * 3)
        .isPresent();
  }

  /** Frees the buckets that no range with an end from {@code minEndSecond} includes. */
  synchronized void discardBacklog(long minEndSecond) {
    discardBefore(getRangeStart(minEndSecond));
    buckets.reallocateArrays();
  }

  /** Discards every bucket, and returns the last end of a range that may have lost one. */
  synchronized long discardAll(long nowSecond) {
    buckets = new Buckets(measurement);
    firstRetainedSecond = getBucketStart(nowSecond) + bucketSeconds;
    return firstRetainedSecond + rangeSeconds - 1;
  }

  /** Merges the buckets that overlap the range that ends before {@code endSecond}. */
  PartialAggregate sumRange(long endSecond) {
    return sumBuckets(getRangeStart(endSecond), endSecond);
  }

  /** Merges the buckets that leave the range when its end moves from the first to the second. */
  PartialAggregate sumExpiredBuckets(long previousEndSecond, long endSecond) {
    return sumBuckets(getRangeStart(previousEndSecond), getRangeStart(endSecond));
  }

  /** Returns the counters of all buckets that start from {@code second}. */
  synchronized Subtotal sumCountersFrom(long second) {
    return buckets.sumCounters(second, Long.MAX_VALUE);
  }

  /** Returns whether no bucket of the range before {@code endSecond} has been discarded. */
  synchronized boolean retainsRange(long endSecond) {
    return getRangeStart(endSecond) >= firstRetainedSecond;
  }

  /** Returns whether that range, or any later bucket, has an event. */
  synchronized boolean hasEvents(long endSecond) {
    return buckets.sumCounters(getRangeStart(endSecond), Long.MAX_VALUE).eventCount() > 0;
  }

  synchronized long estimateBytes() {
    return buckets.estimateBytes();
  }

  byte[] toBytes() {
    return toBytes(Long.MIN_VALUE);
  }

  /** Encodes each bucket under the one of its seconds that is nearest to {@code targetSecond}. */
  synchronized byte[] toBytes(long targetSecond) {
    return StateEncoding.encodeState(output ->
        buckets.writeTo(
            output, start -> Math.clamp(targetSecond, start, start + bucketSeconds - 1)));
  }

  private PartialAggregate sumBuckets(long fromSecond, long toSecond) {
    PartialAggregate sum = PartialAggregate.createForRange(measurement);
    List<AggregateParts> aggregates;
    synchronized (this) {
      sum.addSubtotal(buckets.sumCounters(fromSecond, toSecond));
      aggregates = buckets.listAggregates(fromSecond, toSecond);
    }
    aggregates.forEach(aggregate -> aggregate.listParts().forEach(sum::mergeAggregate));
    return sum;
  }

  private long computeMaxBytes() {
    return measurement.hasSketch()
        ? (long) MAX_FULL_SKETCH_COUNT * measurement.estimateSketchBytes()
        : Long.MAX_VALUE;
  }

  private void discardBefore(long second) {
    buckets.removeBefore(second);
    firstRetainedSecond = Math.max(firstRetainedSecond, second);
  }

  long getRangeStart(long endSecond) {
    return getBucketStart(endSecond - rangeSeconds);
  }

  private long getBucketStart(long second) {
    return second - Math.floorMod(second, bucketSeconds);
  }
}
