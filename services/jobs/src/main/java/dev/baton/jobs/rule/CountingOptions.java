package dev.baton.jobs.rule;

import dev.baton.scan.metric.MetricMode;

/**
 * How events become subtotals, where that depends on the release.
 *
 * @param tagsJson see {@link GroupKeys#JSON_TAG}. It must not change during the life of a rule.
 */
public record CountingOptions(MetricMode mode, boolean tagsJson) {
  static final CountingOptions LATEST = new CountingOptions(MetricMode.VALUES_WITH_UNITS, true);

  /** Only a rule that was created from feature level 4 on has {@code priorDeletionMs}. */
  public static CountingOptions of(Rule rule, int stateVersion) {
    return new CountingOptions(
        stateVersion >= 4 ? MetricMode.VALUES_WITH_UNITS : MetricMode.STORED_VALUES,
        rule.priorDeletionMs() != null);
  }
}
