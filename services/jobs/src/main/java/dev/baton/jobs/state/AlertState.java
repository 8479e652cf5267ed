package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.PartialAggregate;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates one {@link AlertPolicy} at the multiples of its frequency. */
final class AlertState {
  /**
   * Evaluations that an outage delays by more than this are skipped, which bounds the window's
   * memory.
   */
  private static final int MAX_DELAY_SECONDS = 3_600;

  /** The same bound for a window of sketches, whose buckets are a thousand times larger. */
  private static final int MAX_DELAYED_SKETCH_COUNT = 60;

  record Snapshot(byte[] window, long evaluatedSecond, @Nullable Incident incident) {
    static Snapshot createEmpty(long nowSecond) {
      return new Snapshot(new byte[0], nowSecond, null);
    }
  }

  private final Incident.Source source;
  private final AlertPolicy policy;
  private final Window window;
  private final Outbox outbox;
  private final int maxDelaySeconds;
  private long evaluatedSecond;
  private @Nullable Incident incident;

  AlertState(
      Incident.Source source,
      AlertPolicy policy,
      Measurement measurement,
      Outbox outbox,
      Snapshot snapshot) {
    this.source = source;
    this.policy = policy;
    this.outbox = outbox;
    window =
        new Window(
            measurement, policy.rangeSeconds(), policy.frequencySeconds(), snapshot.window());
    maxDelaySeconds =
        measurement.hasSketch()
            ? Math.min(MAX_DELAY_SECONDS, MAX_DELAYED_SKETCH_COUNT * window.bucketSeconds())
            : MAX_DELAY_SECONDS;
    evaluatedSecond = snapshot.evaluatedSecond();
    incident = snapshot.incident();
  }

  Snapshot toSnapshot() {
    return new Snapshot(window.toBytes(), evaluatedSecond, incident);
  }

  AlertPolicy policy() {
    return policy;
  }

  Optional<Incident> incident() {
    return Optional.ofNullable(incident);
  }

  long getDueSecond() {
    return (evaluatedSecond / policy.frequencySeconds() + 1) * policy.frequencySeconds();
  }

  void addTally(long second, PartialAggregate tally, long nowSecond) {
    window
        .addTally(second, tally, Math.max(evaluatedSecond, nowSecond - maxDelaySeconds))
        .ifPresent(skippedSecond -> evaluatedSecond = skippedSecond);
  }

  /** Runs, in order, the evaluations that are due up to {@code coveredSecond}. */
  void evaluateAlert(
      long activeSecond, long coveredSecond, long nowSecond, Supplier<PartialAggregate> period) {
    if (getDueSecond() > coveredSecond) {
      return;
    }
    evaluatedSecond = Math.max(evaluatedSecond, nowSecond - maxDelaySeconds);
    while (getDueSecond() <= coveredSecond) {
      evaluatedSecond = getDueSecond();
      // An alert that fired before its rule was changed needs no new proof to keep firing.
      boolean isPartial =
          incident == null && evaluatedSecond - policy.rangeSeconds() <= activeSecond;
      Optional<Number> violation =
          policy
              .condition()
              .findViolation(window.sumRange(evaluatedSecond), period.get(), isPartial);
      if (violation.isEmpty()) {
        resolveIncident(evaluatedSecond);
      } else if (incident == null) {
        incident =
            new Incident(
                source,
                policy.description(),
                violation.get(),
                evaluatedSecond,
                policy.recipients());
        outbox.addNotifications(
            Notification.createAll(incident, Notification.Status.FIRING, evaluatedSecond));
      }
    }
  }

  void resolveIncident(long second) {
    if (incident != null) {
      outbox.addNotifications(
          Notification.createAll(incident, Notification.Status.RESOLVED, second));
      incident = null;
    }
  }
}
