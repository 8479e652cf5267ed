package dev.baton.jobs.state;

import dev.baton.jobs.rule.PriorCondition;
import dev.baton.jobs.rule.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A condition that was saved and replaced between two revisions that the job state got. It applies
 * after {@code startSecond}, up to {@code endSecond}. Needs version 4.
 */
record MissedRevision(long startSecond, long endSecond, PriorCondition condition) {
  /** Omits disabled ones, which {@link Rule#listDisabledRanges} covers. */
  static List<MissedRevision> listBetween(Rule current, Rule next, long editSecond) {
    List<PriorCondition> conditions = Objects.requireNonNullElse(next.priorConditions(), List.of());
    List<MissedRevision> missed = new ArrayList<>();
    for (int index = 0; index < conditions.size(); index++) {
      PriorCondition condition = conditions.get(index);
      long startSecond = Math.max(condition.revision(), current.revision()) / 1000;
      long endSecond =
          index + 1 < conditions.size()
              ? Math.min(conditions.get(index + 1).revision() / 1000, editSecond)
              : editSecond;
      if ((condition.revision() > current.revision() || condition.digests() == null)
          && startSecond < endSecond
          && !condition.disabled()) {
        missed.add(new MissedRevision(startSecond, endSecond, condition));
      }
    }
    return missed;
  }

  /** Returns whether it had an alert that a rule with {@code digests} cannot evaluate. */
  boolean hasOtherAlerts(List<String> digests) {
    return condition.digests() == null || !digests.containsAll(condition.digests());
  }

  /** Returns the range for the alert that has {@code digest}. */
  AlertHistory.Substitution toSubstitution(String digest) {
    return new AlertHistory.Substitution(
        startSecond,
        endSecond,
        condition.digests() != null && condition.digests().contains(digest),
        condition.threshold());
  }
}
