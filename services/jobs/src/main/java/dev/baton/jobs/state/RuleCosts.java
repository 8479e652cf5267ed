package dev.baton.jobs.state;

import dev.baton.common.Json;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.SloSpec;
import java.util.List;

/** Estimates what a rule costs a job node. */
public final class RuleCosts {
  /** The encoded state of a sum or an extreme, with its array. */
  private static final int SMALL_AGGREGATE_BYTES = 48;

  private RuleCosts() {}

  public static long countWeightedFilters(Rule rule) {
    return toMeasurement(rule)
        .streamFilters()
        .mapToLong(filter -> filter.isRegularExpression() ? 50 : 1)
        .sum();
  }

  /** Returns the evaluations per hour, each weighted by the work of summing its window. */
  public static long countWeightedEvaluations(Rule rule) {
    Measurement measurement = toMeasurement(rule);
    long weight =
        measurement.breakdowns().isEmpty()
            ? Math.max(1, (measurement.hasSketch() ? 40 : 8) * measurement.calculations().size())
            : 128;
    return Math.ceilDiv(3_600 * weight * rule.spec().listAlerts().size(), rule.spec().frequency());
  }

  /** Returns the memory of the alerts' windows if every bucket of their ranges is full. */
  public static long estimateMaxWindowBytes(Rule rule) {
    Measurement measurement = toMeasurement(rule);
    return rule.spec().listAlerts().stream()
        .mapToLong(alert ->
            estimateWindowBytes(measurement, alert.rangeSeconds(), alert.frequencySeconds()))
        .sum();
  }

  /**
   * Returns the memory that cannot be evicted: the definition, its filters, an SLO's period, and
   * known groups.
   */
  public static long estimateReservedBytes(Rule rule) {
    Measurement measurement = toMeasurement(rule);
    long filterBytes =
        measurement
            .streamFilters()
            .mapToLong(filter ->
                filter.isExtended()
                    ? filter.estimateBytes()
                    : 400
                        + (filter.value() instanceof List<?> operands ? 100L * operands.size() : 0))
            .sum();
    long periodBytes =
        rule.spec() instanceof SloSpec slo
            ? estimateWindowBytes(measurement, slo.periodSeconds(), 1)
            : 0;
    long definitionBytes =
        400L * (1 + rule.spec().listAlerts().size())
            + Json.toBytes(rule.withoutPriorConditions()).length;
    // After a snapshot, each incident has its own copy of the rule's name and recipients.
    long copyCount = measurement.breakdowns().isEmpty() ? 1 : RuleEvaluator.MAX_FIRING_GROUP_COUNT;
    long keyBytes =
        rule.spec().listAlerts().stream().anyMatch(alert -> alert.needsKnownKeys(measurement))
            ? AlertHistory.MAX_KNOWN_KEY_BYTES
            : 0;
    return copyCount * definitionBytes + filterBytes + periodBytes + keyBytes;
  }

  private static long estimateWindowBytes(
      Measurement measurement, int rangeSeconds, int frequencySeconds) {
    long bucketCount =
        2L
            + rangeSeconds
                / Window.computeBucketSeconds(measurement, rangeSeconds, frequencySeconds);
    return bucketCount
        * (Buckets.BUCKET_BYTES
            + measurement.estimateSketchBytes()
            + (long) SMALL_AGGREGATE_BYTES * measurement.calculations().size());
  }

  private static Measurement toMeasurement(Rule rule) {
    return rule.spec().toMeasurement(rule.dataset());
  }
}
