package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.BurnAlert;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.SloSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the state with which a rule's next revision starts, and logs the notifications that the
 * edit causes. The counts restart only if the measurement changes. An incident continues unless its
 * alert is removed or disabled, or gets other breakdowns.
 */
final class RuleMigration {
  /** The evidence that two burn alerts are the same one, strongest first. */
  private static final List<Function<BurnAlert, Object>> IDENTITIES =
      List.of(
          alert -> alert,
          alert ->
              Arrays.asList(
                  getTypeAndMinutes(alert), alert.budgetRateDecreaseThresholdPerMillion()),
          RuleMigration::getTypeAndMinutes,
          alert -> List.of(alert.alertType(), alert.recipients()),
          BurnAlert::alertType);

  /** The events from which a new window starts; see {@link AlertState.LateWindow}. */
  private record History(Window window, @Nullable Window lateWindow) {}

  private final RuleState current;
  private final Rule next;
  private final List<AlertPolicy> policies;
  private final boolean keepsCounts;
  private final boolean keepsHistory;
  private final long nowSecond;

  RuleMigration(RuleState current, Rule next, int stateVersion, long nowSecond) {
    this.current = current;
    this.next = next;
    this.nowSecond = nowSecond;
    policies = next.spec().listAlerts();
    keepsHistory = stateVersion >= 4;
    Measurement measurement = next.spec().toMeasurement(next.dataset());
    keepsCounts =
        keepsHistory
            ? current.measurement().normalizeNumbers().equals(measurement.normalizeNumbers())
            : current.measurement().equals(measurement);
  }

  /** A revision follows the wall clock, which job time trails by up to a tick. */
  long getEditSecond() {
    long second = next.revision() / 1000;
    return second <= nowSecond + PendingEdit.TOLERANCE_SECONDS ? second : nowSecond;
  }

  List<MissedRevision> listMissedRevisions() {
    return keepsHistory
        ? MissedRevision.listBetween(current.rule(), next, getEditSecond())
        : List.of();
  }

  /** Returns whether evaluations were due at the edit, which the next revision cannot run. */
  boolean mustWait() {
    return keepsHistory
        && current.getDueSecond() <= getEditSecond()
        && wasEnabled()
        && (!keepsCounts
            || current.alerts().stream().anyMatch(alert -> alert.history().isFull())
            || next.spec().disabled()
            || !listDurations(current.rule()).equals(listDurations(next)));
  }

  /** Returns the end of the overdue evaluations that neither revision runs, if there are any. */
  OptionalLong findSkippedSecond(RuleState migrated) {
    if (!keepsHistory || !current.isActive() || !wasEnabled() || current.alerts().isEmpty()) {
      return findUnevaluableSecond();
    }
    long endSecond = keepsCounts ? Math.min(migrated.getEvaluatedSecond(), nowSecond) : nowSecond;
    return current.getDueSecondAfter(current.getEvaluatedSecond())
            < endSecond - PendingEdit.TOLERANCE_SECONDS
        ? OptionalLong.of(endSecond)
        : findUnevaluableSecond();
  }

  private boolean wasEnabled() {
    return !current.rule().spec().disabled() || !listMissedRevisions().isEmpty();
  }

  /** Returns the end of the last missed revision whose evaluations the counts cannot answer. */
  private OptionalLong findUnevaluableSecond() {
    return listMissedRevisions().stream()
        .filter(missed ->
            missed.endSecond() - missed.startSecond() > PendingEdit.TOLERANCE_SECONDS
                && missed.hasOtherAlerts(current.rule().spec().listConditionDigests()))
        .mapToLong(MissedRevision::endSecond)
        .max();
  }

  RuleState.Snapshot migrateState(LongSupplier nextMeasurementNumber) {
    Map<Integer, AlertState> predecessors = matchAlerts();
    boolean changesGroups =
        !current
            .measurement()
            .breakdowns()
            .equals(next.spec().toMeasurement(next.dataset()).breakdowns());
    for (AlertState alert : current.alerts()) {
      if (next.spec().disabled() || changesGroups || !predecessors.containsValue(alert)) {
        alert.resolveIncidents(nowSecond);
      }
    }
    List<AlertState.Snapshot> alerts =
        IntStream.range(0, policies.size())
            .mapToObj(index -> migrateAlert(predecessors.get(index), policies.get(index)))
            .toList();
    if (!keepsCounts) {
      return RuleState.Snapshot.createEmpty(nextMeasurementNumber.getAsLong(), alerts);
    }
    Window period = current.period();
    return new RuleState.Snapshot(
        current.measurementNumber(),
        computeActiveSecond(),
        current.eventCount(),
        period == null ? new byte[0] : period.toBytes(nowSecond),
        alerts,
        current.problem(),
        current.gapSecond(),
        null,
        null);
  }

  /**
   * Migrates as release 0.1.0 does, whose nodes fold the same records while the state has version
   * 1. It matches alerts by index, and forgets the window of a disabled trigger.
   */
  RuleState.Snapshot migrateVersion1State(LongSupplier nextMeasurementNumber) {
    List<AlertState.Snapshot> alerts = new ArrayList<>();
    for (int index = 0; index < current.alerts().size(); index++) {
      AlertState alert = current.alerts().get(index);
      boolean isKept =
          index < policies.size() && !next.spec().disabled() && !current.rule().spec().disabled();
      if (!isKept || !policies.get(index).recipients().equals(alert.policy().recipients())) {
        alert.resolveIncidents(nowSecond);
      }
      if (isKept) {
        alerts.add(
            alert.toSnapshot(
                keepsCounts ? alert.window().toBytes() : new byte[0],
                alert.evaluatedSecond(),
                null,
                AlertHistory.EMPTY));
      }
    }
    return keepsCounts
        ? new RuleState.Snapshot(
            current.measurementNumber(),
            RuleState.INACTIVE,
            current.eventCount(),
            current.toSnapshot(false).period(),
            alerts,
            null,
            null,
            null,
            null)
        : RuleState.Snapshot.createEmpty(nextMeasurementNumber.getAsLong(), alerts);
  }

  /** Returns, by index in the next revision, the alert that each one continues. */
  private Map<Integer, AlertState> matchAlerts() {
    if (!(current.rule().spec() instanceof SloSpec previous
        && next.spec() instanceof SloSpec slo)) {
      return Map.of(0, current.alerts().getFirst());
    }
    Map<Integer, AlertState> predecessors = new HashMap<>();
    for (Function<BurnAlert, Object> identity : IDENTITIES) {
      for (int from = 0; from < previous.burnAlerts().size(); from++) {
        AlertState alert = current.alerts().get(from);
        for (int to = 0; to < policies.size() && !predecessors.containsValue(alert); to++) {
          if (identity
              .apply(previous.burnAlerts().get(from))
              .equals(identity.apply(slo.burnAlerts().get(to)))) {
            predecessors.putIfAbsent(to, alert);
          }
        }
      }
    }
    return predecessors;
  }

  private static List<Integer> listDurations(Rule rule) {
    return Stream.concat(
            Stream.of(
                rule.spec().frequency(),
                rule.spec() instanceof SloSpec slo ? slo.periodSeconds() : 0),
            rule.spec().listAlerts().stream().map(AlertPolicy::rangeSeconds))
        .toList();
  }

  private static Object getTypeAndMinutes(BurnAlert alert) {
    return Arrays.asList(
        alert.alertType(), alert.exhaustionMinutes(), alert.budgetRateWindowMinutes());
  }

  private AlertState.Snapshot migrateAlert(@Nullable AlertState predecessor, AlertPolicy policy) {
    byte[] window = new byte[0];
    AlertState.LateWindow lateWindow = null;
    if (keepsCounts) {
      History history = selectHistory(policy.rangeSeconds());
      window = history.window().toBytes(current.activeSecond());
      int bucketSeconds =
          Window.computeBucketSeconds(
              current.measurement(), policy.rangeSeconds(), policy.frequencySeconds());
      int previousBucketSeconds = history.window().bucketSeconds();
      boolean splitsBuckets =
          keepsHistory
              ? bucketSeconds % previousBucketSeconds != 0
              : previousBucketSeconds > bucketSeconds;
      if (history.lateWindow() != null || splitsBuckets) {
        lateWindow =
            new AlertState.LateWindow(
                Objects.requireNonNullElse(history.lateWindow(), history.window())
                    .toBytes(nowSecond),
                nowSecond + policy.rangeSeconds() + bucketSeconds);
      }
    }
    if (predecessor == null) {
      return new AlertState.Snapshot(window, nowSecond, null, lateWindow, null, null, null, null);
    }
    if (!keepsCounts
        || next.spec().disabled()
        || policy.rangeSeconds() != predecessor.policy().rangeSeconds()) {
      boolean isPartial =
          predecessor.firstWindow() != null
              || policy.rangeSeconds() > predecessor.policy().rangeSeconds();
      predecessor.discardFirstWindow();
      if (keepsHistory && keepsCounts && current.isActive() && isPartial) {
        predecessor.startFirstWindow(policy, current.measurement(), nowSecond);
      }
    }
    if (keepsHistory) {
      predecessor.replaceRecipients(policy.recipients(), nowSecond, next.revision());
    } else {
      predecessor.replaceVersion2Recipients(policy.recipients(), nowSecond);
    }
    // An edit ends a suspension, unless the incomplete window would resolve an incident.
    long maxSecond =
        keepsCounts && predecessor.isFiring()
            ? Math.clamp(
                predecessor.evaluatedSecond(), nowSecond, nowSecond + policy.rangeSeconds())
            : nowSecond;
    // Neither a higher frequency nor a late window, whose events may be at nowSecond, applies to
    // the past.
    long evaluatedSecond =
        Math.max(
            current.getDueSecondAfter(predecessor.evaluatedSecond()) - 1,
            lateWindow == null ? 0 : nowSecond);
    evaluatedSecond = Math.min(evaluatedSecond, maxSecond);
    if (!keepsHistory) {
      return predecessor.toSnapshot(window, evaluatedSecond, lateWindow, AlertHistory.EMPTY);
    }
    AlertHistory history = migrateHistory(predecessor, policy);
    // Evaluations that were due before the edit use the previous definition, or are skipped if the
    // new window cannot answer that one.
    long editSecond = getEditSecond();
    if (editSecond > evaluatedSecond) {
      if (keepsCounts
          && !next.spec().disabled()
          && policy.rangeSeconds() == predecessor.policy().rangeSeconds()) {
        history =
            history.withPredecessor(
                new AlertHistory.Predecessor(
                    current.rule(), current.alerts().indexOf(predecessor), editSecond));
      } else {
        evaluatedSecond = Math.max(evaluatedSecond, Math.min(editSecond, nowSecond));
      }
    }
    return predecessor.toSnapshot(
        window,
        evaluatedSecond,
        lateWindow,
        history.advanceTo(keepsCounts ? evaluatedSecond : Long.MAX_VALUE));
  }

  private AlertHistory migrateHistory(AlertState predecessor, AlertPolicy policy) {
    AlertHistory history = predecessor.history();
    if (!keepsCounts
        || (current.period() == null
            && policy.rangeSeconds() > predecessor.policy().rangeSeconds())) {
      history = history.withRestart(nowSecond);
    }
    return keepsCounts && policy.needsKnownKeys(current.measurement())
        ? history
        : history.withoutKeys();
  }

  /** Returns the rule's shortest window that covers {@code rangeSeconds}, or else its longest. */
  private History selectHistory(int rangeSeconds) {
    List<History> histories =
        Stream.concat(
                current.alerts().stream()
                    .map(alert -> new History(alert.window(), alert.lateWindow())),
                Stream.ofNullable(current.period()).map(period -> new History(period, null)))
            .sorted(Comparator.comparingInt(history -> history.window().rangeSeconds()))
            .toList();
    return histories.stream()
        .filter(history -> history.window().rangeSeconds() >= rangeSeconds)
        .findFirst()
        .orElse(histories.getLast());
  }

  /** A longer range starts before what the old window retains, and so is partial. */
  private long computeActiveSecond() {
    if (!current.isActive() || current.period() != null) {
      return current.activeSecond();
    }
    AlertState alert = current.alerts().getFirst();
    return Math.max(
        current.activeSecond(), alert.evaluatedSecond() - alert.policy().rangeSeconds());
  }
}
