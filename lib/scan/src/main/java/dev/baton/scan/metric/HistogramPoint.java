package dev.baton.scan.metric;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data point of an explicit or exponential histogram.
 *
 * @param buckets those that are not empty, in ascending order
 * @param minimum a finite lower bound of the values
 * @param maximum a finite upper bound of the values
 */
public record HistogramPoint(List<Bucket> buckets, double minimum, double maximum) {
  /** The outermost bounds of an explicit histogram are infinite. */
  public record Bucket(double lower, double upper, long count) {}

  /**
   * Returns null if the point tells nothing about its values. Without a reported extreme, the
   * values of an unbounded bucket count as its finite bound, or as lying between zero and that.
   */
  static @Nullable HistogramPoint of(
      List<Bucket> buckets, @Nullable Number minimum, @Nullable Number maximum) {
    if (buckets.isEmpty()) {
      return new HistogramPoint(buckets, 0, 0);
    }
    Bucket first = buckets.getFirst();
    Bucket last = buckets.getLast();
    double lowest = Double.isFinite(first.lower()) ? first.lower() : Math.min(0, first.upper());
    double highest = Double.isFinite(last.upper()) ? last.upper() : last.lower();
    lowest = minimum == null ? lowest : minimum.doubleValue();
    highest = maximum == null ? highest : maximum.doubleValue();
    return Double.isFinite(lowest) && Double.isFinite(highest)
        ? new HistogramPoint(buckets, Math.min(lowest, highest), Math.max(lowest, highest))
        : null;
  }
}
