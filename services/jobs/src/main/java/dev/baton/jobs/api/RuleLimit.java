package dev.baton.jobs.api;

import dev.baton.common.Json;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.state.RuleCosts;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A limit on the rules of one environment. A new rule goes to a group that stays within an equal
 * share of it, but an edit cannot move a rule.
 */
record RuleLimit(long maxCost, String description, ToLongFunction<Rule> cost) {
  /** A new rule below this part of each limit is checked against its group alone. */
  private static final int NEGLIGIBLE_COST_DIVISOR = 1_024;

  private static final List<RuleLimit> ALL =
      List.of(
          // One sketch is included, so that this also bounds the results for one second.
          new RuleLimit(
              3 << 20,
              "3072 KiB",
              rule ->
                  (long) Json.toBytes(rule.withoutPriorConditions()).length
                      + (rule.spec().toMeasurement(rule.dataset()).hasSketch() ? 16 << 10 : 0)),
          new RuleLimit(16_384, "16384 filters", RuleCosts::countWeightedFilters),
          new RuleLimit(
              8_192L * 3_600,
              "8192 weighted evaluations per second",
              RuleCosts::countWeightedEvaluations),
          new RuleLimit(128 << 20, "128 MiB of windows", RuleCosts::estimateMaxWindowBytes));

  /**
   * Returns a limit that a change of rules exceeds, if each is divided by {@code shareCount}. Rules
   * from before a limit existed may stay above it, and be edited, as long as their cost does not
   * rise.
   */
  static Optional<RuleLimit> findExceeded(List<Rule> previous, List<Rule> next, int shareCount) {
    return ALL.stream()
        .filter(limit -> {
          long nextCost = limit.sumCosts(next);
          return nextCost > limit.maxCost / shareCount && nextCost > limit.sumCosts(previous);
        })
        .findFirst();
  }

  static boolean isNegligible(Rule rule) {
    return findExceeded(List.of(), List.of(rule), NEGLIGIBLE_COST_DIVISOR).isEmpty();
  }

  private long sumCosts(List<Rule> rules) {
    return rules.stream().mapToLong(cost).sum();
  }
}
