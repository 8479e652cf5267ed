package dev.baton.scan.metric;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.baton.common.Json;
import dev.baton.scan.metric.HistogramPoint.Bucket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the stored fields of the selected histogram points. */
final class HistogramReader {
  /** One sign of an exponential histogram. */
  private record Side(int offset, long[] bucketCounts) {}

  private static final ObjectReader COUNTS = Json.MAPPER.readerFor(long[].class);
  private static final ObjectReader BOUNDS = Json.MAPPER.readerFor(double[].class);
  private static final ObjectReader SIDES = Json.MAPPER.readerFor(Side.class);

  private final long[] totalCounts;
  private final @Nullable Number[] minimums;
  private final @Nullable Number[] maximums;
  private final @Nullable String[] countLists;
  private final @Nullable String[] boundLists;
  private final @Nullable Number[] scales;
  private final long[] zeroCounts;
  private final @Nullable String[] positiveSides;
  private final @Nullable String[] negativeSides;

  /** Most points have the bounds of the one before. */
  private String lastBoundList = "[]";

  private double[] lastBounds = {};

  HistogramReader(String metric, PointFields fields) {
    totalCounts = fields.readIntegers(metric + ".count");
    minimums = fields.readNumbers(metric + ".min");
    maximums = fields.readNumbers(metric + ".max");
    countLists = fields.readTexts(metric + ".bucket_counts");
    boundLists = fields.readTexts(metric + ".explicit_bounds");
    scales = fields.readNumbers(metric + ".scale");
    zeroCounts = fields.readIntegers(metric + ".zero_count");
    positiveSides = fields.readTexts(metric + ".positive");
    negativeSides = fields.readTexts(metric + ".negative");
  }

  /** Returns null for a point without values, or whose buckets are inconsistent. */
  @Nullable HistogramPoint readPoint(int position) {
    String countList = countLists[position];
    Number scale = scales[position];
    List<Bucket> buckets = new ArrayList<>();
    try {
      if (countList != null) {
        if (!addExplicitBuckets(position, COUNTS.readValue(countList), buckets)) {
          return null;
        }
      } else if (scale != null) {
        addExponentialBuckets(position, scale.intValue(), buckets);
      } else {
        return null;
      }
    } catch (JsonProcessingException _) {
      return null; // A count exceeds 63 bits.
    }
    return HistogramPoint.of(buckets, minimums[position], maximums[position]);
  }

  /** Returns whether the bounds ascend and fit {@code storedCounts}. */
  private boolean addExplicitBuckets(int position, long[] storedCounts, List<Bucket> buckets)
      throws JsonProcessingException {
    long[] counts = storedCounts.length == 0 ? new long[] {totalCounts[position]} : storedCounts;
    double[] bounds = parseBounds(Objects.requireNonNullElse(boundLists[position], "[]"));
    boolean isValid = counts.length == bounds.length + 1;
    for (int index = 0; isValid && index < counts.length; index++) {
      double lower = index == 0 ? Double.NEGATIVE_INFINITY : bounds[index - 1];
      double upper = index == bounds.length ? Double.POSITIVE_INFINITY : bounds[index];
      isValid = lower <= upper;
      if (counts[index] > 0) {
        buckets.add(new Bucket(lower, upper, counts[index]));
      }
    }
    return isValid;
  }

  private double[] parseBounds(String boundList) throws JsonProcessingException {
    if (!boundList.equals(lastBoundList)) {
      lastBounds = BOUNDS.readValue(boundList);
      lastBoundList = boundList;
    }
    return lastBounds;
  }

  private void addExponentialBuckets(int position, int scale, List<Bucket> buckets)
      throws JsonProcessingException {
    for (Bucket magnitudes : parseSide(negativeSides[position], scale).reversed()) {
      buckets.add(new Bucket(-magnitudes.upper(), -magnitudes.lower(), magnitudes.count()));
    }
    if (zeroCounts[position] > 0) {
      buckets.add(new Bucket(0, 0, zeroCounts[position]));
    }
    buckets.addAll(parseSide(positiveSides[position], scale));
  }

  private static List<Bucket> parseSide(@Nullable String text, int scale)
      throws JsonProcessingException {
    List<Bucket> buckets = new ArrayList<>();
    if (text != null) {
      Side side = SIDES.readValue(text);
      long index = side.offset();
      for (long count : side.bucketCounts()) {
        if (count > 0) {
          buckets.add(
              new Bucket(computeBound(index, scale), computeBound(index + 1, scale), count));
        }
        index++;
      }
    }
    return buckets;
  }

  /** A bound that two scales share is the same double in both, and on every node. */
  private static double computeBound(long index, int scale) {
    return StrictMath.pow(2, Math.scalb((double) index, -scale));
  }
}
