package dev.baton.jobs.state;

import static java.util.Objects.requireNonNull;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.log.Checkpoint;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Folds the records of the system partition into counts, alerts and notifications. Deterministic,
 * and not thread-safe.
 *
 * <p>The counted commits of a data partition form one chain, so each event is counted once,
 * whichever nodes believe that they own the partition. Job time never decreases. It advances with
 * the nodes' monotonic clocks, and jumps ahead only as far as the wall clocks of two nodes agree.
 */
public final class JobState {
  private static final long EVALUATION_INTERVAL_MS = 500;

  /** An immutable copy of the state. */
  public record Snapshot(
      Watermark horizon,
      Map<Integer, CountedPrefix> prefixes,
      List<EnvironmentState.Snapshot> environments,
      List<Notification> outbox) {
    public static final Snapshot EMPTY =
        new Snapshot(Watermark.START, Map.of(), List.of(), List.of());
  }

  private final Map<Integer, CountedPrefix> prefixes = new HashMap<>();
  private final Map<Integer, EnvironmentState> environments = new LinkedHashMap<>();
  private final Map<Long, RuleState> rulesByNumber = new HashMap<>();
  private final Outbox outbox = new Outbox();
  private final Map<Integer, MeasurementPlan> plans = new ConcurrentHashMap<>();
  private long ruleSetVersion;
  private long timeMs;

  public JobState(Snapshot snapshot) {
    ruleSetVersion = snapshot.horizon().ruleSetVersion();
    timeMs = snapshot.horizon().timeMs();
    prefixes.putAll(snapshot.prefixes());
    outbox.addNotifications(snapshot.outbox());
    snapshot
        .environments()
        .forEach(environment ->
            getEnvironment(environment.groups().getFirst())
                .restoreSnapshot(environment, timeMs / 1000));
    environments.keySet().forEach(this::updatePlan);
  }

  public Snapshot toSnapshot() {
    return new Snapshot(
        getHorizon(),
        new TreeMap<>(prefixes),
        environments.values().stream().map(EnvironmentState::toSnapshot).toList(),
        outbox.listAll());
  }

  /** Applies the next record, which the log's writer stamped with {@code appendTimeMs}. */
  public void applyRecord(JobRecord record, long appendTimeMs) {
    switch (record) {
      case JobRecord.Tick tick -> applyTick(tick, appendTimeMs);
      case JobRecord.RuleChanges changes -> applyRuleChanges(changes.groups());
      case JobRecord.Deliveries deliveries ->
          deliveries.notificationIdsByChannel().forEach(outbox::removeNotification);
      case JobRecord.Snapshot _, JobRecord.Fragment _ -> {}
    }
  }

  public Watermark getHorizon() {
    return new Watermark(ruleSetVersion, timeMs);
  }

  /** Returns a live view of the data partitions that have a counted commit. */
  public Map<Integer, CountedPrefix> prefixes() {
    return Collections.unmodifiableMap(prefixes);
  }

  /** Returns a live view, which any thread may read, of the plans by environment ID. */
  public Map<Integer, MeasurementPlan> plans() {
    return Collections.unmodifiableMap(plans);
  }

  /** Returns whether the state has {@code group} or a later revision of it. */
  public boolean hasRevision(RuleGroup group) {
    EnvironmentState environment = environments.get(group.environmentId());
    return environment != null && environment.getRevision(group.index()) >= group.revision();
  }

  public Optional<RuleStatus> findStatus(int environmentId, String ruleId) {
    EnvironmentState environment = environments.get(environmentId);
    RuleState rule = environment == null ? null : environment.findRule(ruleId);
    return environment == null || rule == null
        ? Optional.empty()
        : Optional.of(rule.getStatus(getCoveredHorizon(environment), timeMs / 1000));
  }

  /** Returns the notifications that no undelivered one precedes. */
  public List<Notification> listDeliverableNotifications() {
    return outbox.listDeliverable();
  }

  public List<Incident> listIncidents() {
    return environments.values().stream()
        .flatMap(environment -> environment.rules().stream())
        .flatMap(RuleState::streamIncidents)
        .toList();
  }

  private void applyTick(JobRecord.Tick tick, long appendTimeMs) {
    long previousTimeMs = timeMs;
    timeMs =
        Math.max(
            timeMs,
            Math.max(tick.extrapolatedTimeMs(), Math.min(tick.wallClockMs(), appendTimeMs)));
    tick.commits().forEach(this::applyCommit);
    if (timeMs / EVALUATION_INTERVAL_MS != previousTimeMs / EVALUATION_INTERVAL_MS) {
      for (EnvironmentState environment : environments.values()) {
        if (environment.dueSecond() <= timeMs / 1000) {
          environment.evaluateAlerts(getCoveredHorizon(environment), timeMs / 1000);
        }
      }
    }
  }

  private void applyCommit(Commit commit) {
    CountedPrefix prefix = getPrefix(commit.partition());
    if (commit.previousId() != prefix.lastCommitId()) {
      return;
    }
    // Whatever the writer's clock says, an event belongs neither to
    // an evaluated window nor to the future.
    long minSecond = prefix.horizon().timeMs() / 1000;
    long nowSecond = timeMs / 1000;
    Deltas.decodeDeltas(
        commit.deltas(),
        rulesByNumber,
        (rule, delta) ->
            rule.addTally(
                Math.clamp(delta.second(), minSecond, nowSecond), delta.tally(), nowSecond));
    prefixes.put(
        commit.partition(),
        new CountedPrefix(
            commit.id(),
            prefix.progress().advanceTo(commit.end().checkpoint(), commit.end().boundaries()),
            commit.horizon()));
  }

  private void applyRuleChanges(List<RuleGroup> groups) {
    Set<Integer> changedEnvironmentIds = new HashSet<>();
    for (RuleGroup group : groups) {
      if (!hasRevision(group)) {
        getEnvironment(group).replaceGroup(group, () -> ++ruleSetVersion, timeMs / 1000);
        changedEnvironmentIds.add(group.environmentId());
      }
    }
    changedEnvironmentIds.forEach(this::updatePlan);
  }

  private void updatePlan(int environmentId) {
    SortedMap<Long, Measurement> measurements = new TreeMap<>();
    requireNonNull(environments.get(environmentId))
        .rules()
        .forEach(rule -> measurements.put(rule.measurementNumber(), rule.measurement()));
    plans.compute(
        environmentId, (_, _) -> measurements.isEmpty() ? null : new MeasurementPlan(measurements));
  }

  private EnvironmentState getEnvironment(RuleGroup group) {
    return environments.computeIfAbsent(
        group.environmentId(),
        _ -> new EnvironmentState(group.partitions(), outbox, rulesByNumber));
  }

  private CountedPrefix getPrefix(int partition) {
    CountedPrefix prefix = prefixes.get(partition);
    return prefix == null ? CountedPrefix.createEmpty(Checkpoint.START) : prefix;
  }

  /** Returns what counted commits cover on all partitions of {@code environment}. */
  private Watermark getCoveredHorizon(EnvironmentState environment) {
    long minVersion = ruleSetVersion;
    long minTimeMs = timeMs;
    for (int partition : environment.partitions()) {
      Watermark horizon = getPrefix(partition).horizon();
      minVersion = Math.min(minVersion, horizon.ruleSetVersion());
      minTimeMs = Math.min(minTimeMs, horizon.timeMs());
    }
    return new Watermark(minVersion, minTimeMs);
  }
}
