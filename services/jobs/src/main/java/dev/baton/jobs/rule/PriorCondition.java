package dev.baton.jobs.rule;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier revision of a rule alerted on, in a few bytes. The jobs see only the last
 * revision after an outage, and judge the time of the others by these.
 *
 * @param revision the first revision that had this condition
 * @param digests see {@link RuleSpec#listConditionDigests}. Null for several conditions that were
 *     merged.
 */
public record PriorCondition(
    long revision,
    @Nullable List<String> digests,
    TriggerSpec.@Nullable Threshold threshold,
    boolean disabled) {
  private static final int MAX_COUNT = 8;

  /** Returns {@code conditions} and then that of {@code rule}, unless it equals the last. */
  static List<PriorCondition> appendCondition(List<PriorCondition> conditions, Rule rule) {
    if (!conditions.isEmpty()
        && conditions.getLast().equals(of(conditions.getLast().revision(), rule.spec()))) {
      return conditions;
    }
    List<PriorCondition> result = new ArrayList<>(conditions);
    result.add(of(rule.revision(), rule.spec()));
    if (result.size() > MAX_COUNT) {
      result.set(0, new PriorCondition(result.getFirst().revision(), null, null, false));
      result.remove(1);
    }
    return result;
  }

  private static PriorCondition of(long revision, RuleSpec spec) {
    return new PriorCondition(
        revision,
        spec.listConditionDigests(),
        spec instanceof TriggerSpec trigger ? trigger.threshold() : null,
        spec.disabled());
  }
}
