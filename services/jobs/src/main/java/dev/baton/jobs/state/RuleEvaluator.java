package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.PartialAggregate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs the due evaluations of one rule, without changing the state. It is created on the state's
 * thread, and may then be handed to any other.
 */
public final class RuleEvaluator {
  /** Bounds an {@link Evaluation}. The next one continues from there. */
  private static final int MAX_TRANSITION_COUNT = 64;

  private final RuleState rule;
  private final List<AlertEvaluator> alerts = new ArrayList<>();
  private final List<Evaluation.Transition> transitions = new ArrayList<>();
  private final long activeSecond;
  private final long coveredSecond;
  private final long nowSecond;
  private long evaluatedSecond;

  RuleEvaluator(RuleState rule, long coveredSecond, long nowSecond) {
    this.rule = rule;
    this.coveredSecond = coveredSecond;
    this.nowSecond = nowSecond;
    activeSecond = rule.activeSecond();
    evaluatedSecond =
        Math.max(rule.getEvaluatedSecond(), nowSecond - rule.alerts().getFirst().maxDelaySeconds());
    rule.alerts().forEach(alert -> alerts.add(new AlertEvaluator(alerts.size(), alert)));
  }

  /** Evaluates the next due second, and returns false if there is none. */
  public boolean evaluateNext() {
    long second = rule.getDueSecondAfter(evaluatedSecond);
    if (second > coveredSecond || transitions.size() >= MAX_TRANSITION_COUNT) {
      return false;
    }
    PartialAggregate period = rule.sumPeriod(nowSecond);
    for (AlertEvaluator alert : alerts) {
      alert.evaluateSecond(second, period);
    }
    evaluatedSecond = second;
    return true;
  }

  public Evaluation toEvaluation() {
    return new Evaluation(
        rule.measurementNumber(),
        rule.rule().revision(),
        evaluatedSecond,
        transitions.stream()
            .sorted(Comparator.comparingInt(Evaluation.Transition::alertIndex))
            .toList());
  }

  private final class AlertEvaluator {
    final int index;
    final AlertPolicy policy;
    final Window window;
    final @Nullable Window lateWindow;
    final long skippedSecond;
    boolean isFiring;

    AlertEvaluator(int index, AlertState alert) {
      this.index = index;
      policy = alert.policy();
      window = alert.window();
      lateWindow = alert.lateWindow();
      skippedSecond = alert.evaluatedSecond();
      isFiring = alert.incident().isPresent();
    }

    void evaluateSecond(long second, PartialAggregate period) {
      if (second <= skippedSecond) {
        return;
      }
      Optional<Number> violation = findViolation(window, second, period);
      // Retention is checked after the sums, because the state's thread may discard buckets.
      if (violation.isPresent() != isFiring
          && (lateWindow == null
              || findViolation(lateWindow, second, period).isPresent() != isFiring)
          && window.retainsRange(second)) {
        isFiring = !isFiring;
        transitions.add(new Evaluation.Transition(index, second, violation.orElse(null)));
      }
    }

    Optional<Number> findViolation(Window source, long second, PartialAggregate period) {
      // An alert that fired before its rule was changed needs no new proof to keep firing.
      boolean isPartial = !isFiring && second - policy.rangeSeconds() <= activeSecond;
      return policy.condition().findViolation(source.sumRange(second), period, isPartial);
    }
  }
}
