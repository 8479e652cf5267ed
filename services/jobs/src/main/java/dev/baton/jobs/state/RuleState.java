package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.PartialAggregate;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.SloSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The counts and alerts of one revision of a rule. */
final class RuleState {
  private static final long INACTIVE = -1;

  /**
   * @param measurementNumber the rule-set version that introduced the measurement
   * @param activeSecond when all partitions were first known to apply this revision
   */
  record Snapshot(
      long measurementNumber,
      long activeSecond,
      long eventCount,
      byte[] period,
      List<AlertState.Snapshot> alerts) {
    static Snapshot createEmpty(long measurementNumber, List<AlertState.Snapshot> alerts) {
      return new Snapshot(measurementNumber, INACTIVE, 0, new byte[0], alerts);
    }
  }

  private final Rule rule;
  private final Measurement measurement;
  private final long measurementNumber;
  private final @Nullable Window period;
  private final List<AlertState> alerts = new ArrayList<>(1);
  private long activeSecond;
  private long eventCount;

  RuleState(String environmentName, Rule rule, Outbox outbox, Snapshot snapshot, long nowSecond) {
    this.rule = rule;
    measurement = rule.spec().toMeasurement(rule.dataset());
    measurementNumber = snapshot.measurementNumber();
    activeSecond = snapshot.activeSecond();
    eventCount = snapshot.eventCount();
    period =
        rule.spec() instanceof SloSpec slo
            ? new Window(measurement, slo.periodSeconds(), 1, snapshot.period())
            : null;
    for (AlertPolicy policy : rule.spec().listAlerts()) {
      int index = alerts.size();
      alerts.add(
          new AlertState(
              new Incident.Source(
                  environmentName, rule.dataset(), rule.id(), rule.spec().name(), index),
              policy,
              measurement,
              outbox,
              index < snapshot.alerts().size()
                  ? snapshot.alerts().get(index)
                  : AlertState.Snapshot.createEmpty(nowSecond)));
    }
  }

  Rule rule() {
    return rule;
  }

  Measurement measurement() {
    return measurement;
  }

  long measurementNumber() {
    return measurementNumber;
  }

  Snapshot toSnapshot() {
    return createSnapshot(activeSecond);
  }

  /**
   * Returns the state with which the rule's next revision starts. The counts restart if the
   * measurement changes. An incident continues unless its alert is removed or gets other
   * recipients.
   */
  Snapshot migrateTo(Rule next, LongSupplier nextMeasurementNumber, long nowSecond) {
    List<AlertPolicy> policies = next.spec().listAlerts();
    for (int index = 0; index < alerts.size(); index++) {
      if (index >= policies.size()
          || !policies.get(index).recipients().equals(alerts.get(index).policy().recipients())) {
        alerts.get(index).resolveIncident(nowSecond);
      }
    }
    Snapshot current = createSnapshot(INACTIVE);
    return measurement.equals(next.spec().toMeasurement(next.dataset()))
        ? current
        : Snapshot.createEmpty(
            nextMeasurementNumber.getAsLong(),
            current.alerts().stream()
                .map(alert ->
                    new AlertState.Snapshot(new byte[0], alert.evaluatedSecond(), alert.incident()))
                .toList());
  }

  void resolveIncidents(long nowSecond) {
    alerts.forEach(alert -> alert.resolveIncident(nowSecond));
  }

  Stream<Incident> streamIncidents() {
    return alerts.stream().flatMap(alert -> alert.incident().stream());
  }

  void addTally(long second, PartialAggregate tally, long nowSecond) {
    eventCount += tally.eventCount();
    if (period != null) {
      period.addTally(second, tally, nowSecond);
    }
    for (AlertState alert : alerts) {
      alert.addTally(second, tally, nowSecond);
    }
  }

  /**
   * Runs the evaluations that {@code covered} permits, and returns the second that must be covered
   * before the next call has an effect.
   */
  long evaluateAlerts(Watermark covered, long nowSecond) {
    if (activeSecond == INACTIVE) {
      if (covered.ruleSetVersion() < measurementNumber) {
        return 0;
      }
      activeSecond = nowSecond;
    }
    long dueSecond = Long.MAX_VALUE;
    for (AlertState alert : alerts) {
      alert.evaluateAlert(
          activeSecond, covered.timeMs() / 1000, nowSecond, () -> sumPeriod(nowSecond));
      dueSecond = Math.min(dueSecond, alert.getDueSecond());
    }
    return dueSecond;
  }

  RuleStatus getStatus(Watermark covered, long nowSecond) {
    boolean active = covered.ruleSetVersion() >= measurementNumber;
    List<Boolean> triggered = alerts.stream().map(alert -> alert.incident().isPresent()).toList();
    if (rule.spec() instanceof SloSpec slo) {
      PartialAggregate sum = sumPeriod(nowSecond);
      return new RuleStatus(
          rule,
          active,
          sum.eventCount(),
          sum.goodCount(),
          slo.computeBudgetRemaining(sum),
          triggered);
    }
    return new RuleStatus(rule, active, eventCount, 0, 1, triggered);
  }

  private PartialAggregate sumPeriod(long nowSecond) {
    return period == null ? new PartialAggregate(measurement) : period.sumRange(nowSecond + 1);
  }

  private Snapshot createSnapshot(long storedActiveSecond) {
    return new Snapshot(
        measurementNumber,
        storedActiveSecond,
        eventCount,
        period == null ? new byte[0] : period.toBytes(),
        alerts.stream().map(AlertState::toSnapshot).toList());
  }
}
