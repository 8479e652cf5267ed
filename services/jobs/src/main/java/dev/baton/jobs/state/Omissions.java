package dev.baton.jobs.state;

import dev.baton.scan.Warning;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The evaluations and notifications that one revision of a rule has omitted. Needs version 4.
 *
 * @param skippedSecond the end of the last skipped evaluations, or 0
 * @param droppedSecond the time of the latest dropped notification
 */
record Omissions(long skippedSecond, long droppedCount, long droppedSecond) {
  static final Omissions NONE = new Omissions(0, 0, 0);

  Omissions withSkippedEvaluations(long endSecond) {
    return new Omissions(endSecond, droppedCount, droppedSecond);
  }

  Omissions withDroppedNotification(long second) {
    return new Omissions(skippedSecond, droppedCount + 1, Math.max(droppedSecond, second));
  }

  List<Warning> listWarnings() {
    List<Warning> warnings = new ArrayList<>();
    if (skippedSecond > 0) {
      warnings.add(
          new Warning(
              "evaluations_skipped",
              "Overdue evaluations up to %s were skipped, so it may have missed an alert. Saving the rule clears this warning."
                  .formatted(Instant.ofEpochSecond(skippedSecond))));
    }
    if (droppedCount > 0) {
      warnings.add(
          new Warning(
              "notifications_dropped",
              "%d of its notifications up to %s were dropped, because a recipient refused them or too many were undelivered. Saving the rule clears this warning."
                  .formatted(droppedCount, Instant.ofEpochSecond(droppedSecond))));
    }
    return warnings;
  }
}
