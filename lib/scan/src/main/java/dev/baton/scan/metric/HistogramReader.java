package dev.baton.scan.metric;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.baton.common.Json;
import dev.baton.scan.metric.HistogramPoint.Bucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses the stored fields of the selected histogram points. */
final class HistogramReader {
  /** One sign of an exponential histogram. */
  private record Side(int offset, long[] bucketCounts) {}

  private record Power(double exponent, double value) {}

  /** A direct-mapped cache for all threads. Its entries are immutable, so races are harmless. */
  private static final @Nullable Power[] POWERS = new Power[1 << 14];

  /** A client that reads its count and its buckets at different moments differs by less. */
  private static final double MAX_COUNT_ERROR = 0.01;

  private static final ObjectReader COUNTS = Json.MAPPER.readerFor(long[].class);
  private static final ObjectReader BOUNDS = Json.MAPPER.readerFor(double[].class);

  /** Refuses long names, because its factory retains them. */
  private static final ObjectReader SIDES =
      Json.MAPPER
          .readerFor(Side.class)
          .with(
              JsonFactory.builder()
                  .streamReadConstraints(StreamReadConstraints.builder().maxNameLength(64).build())
                  .build());

  private final MetricWarnings warnings;
  private final long[] totalCounts;
  private final @Nullable Number[] sums;
  private final @Nullable Number[] zeroThresholds;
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

  HistogramReader(String metric, PointFields fields, MetricMode mode, MetricWarnings warnings) {
    this.warnings = warnings;
    sums = fields.readNumbers(metric + ".sum");
    // A node at level 2 encodes the zero bucket without its width, and all must agree.
    zeroThresholds =
        mode == MetricMode.SERIES
            ? fields.readNumbers(metric + ".zero_threshold")
            : new Number[sums.length];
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
          return skipInvalidPoint();
        }
      } else if (scale != null) {
        addExponentialBuckets(position, scale.intValue(), buckets);
      } else {
        return null;
      }
    } catch (JsonProcessingException _) {
      return skipInvalidPoint(); // A count exceeds 63 bits.
    }
    double totalCount = (double) totalCounts[position];
    double bucketTotal = buckets.stream().mapToDouble(bucket -> (double) bucket.count()).sum();
    if (totalCount > 0 && Math.abs(bucketTotal - totalCount) > 1 + MAX_COUNT_ERROR * totalCount) {
      return skipInvalidPoint();
    }
    Number minimum = minimums[position];
    if (minimum == null && zeroCounts[position] > 0 && negativeSides[position] == null) {
      minimum = 0;
    }
    double sum = Objects.requireNonNullElse(sums[position], Double.NaN).doubleValue();
    return HistogramPoint.of(buckets, minimum, maximums[position], sum);
  }

  private @Nullable HistogramPoint skipInvalidPoint() {
    warnings.addCause(MetricWarnings.Cause.INVALID_HISTOGRAM);
    return null;
  }

  /** Returns whether the bounds ascend and fit {@code storedCounts}. */
  private boolean addExplicitBuckets(int position, long[] storedCounts, List<Bucket> buckets)
      throws JsonProcessingException {
    double[] bounds = parseBounds(Objects.requireNonNullElse(boundLists[position], "[]"));
    long[] counts = storedCounts;
    if (counts.length == bounds.length) {
      // Older releases of Micrometer omit the last bucket.
      counts = Arrays.copyOf(counts, bounds.length + 1);
      counts[bounds.length] = totalCounts[position] - Arrays.stream(storedCounts).sum();
    }
    if (bounds.length == 0 && counts[0] > 0) {
      warnings.addCause(MetricWarnings.Cause.NO_BUCKETS);
    }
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
      double threshold =
          Math.abs(Objects.requireNonNullElse(zeroThresholds[position], 0).doubleValue());
      buckets.add(new Bucket(0 - threshold, threshold, zeroCounts[position]));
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
    double exponent = Math.scalb((double) index, -scale);
    int slot = (int) (index + 2039L * scale) & (POWERS.length - 1);
    Power power = POWERS[slot];
    if (power == null || power.exponent() != exponent) {
      power = new Power(exponent, StrictMath.pow(2, exponent));
      POWERS[slot] = power;
    }
    return power.value();
  }
}
