package dev.baton.jobs.state;

import static java.util.Objects.requireNonNull;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.jobs.rule.RuleGroup;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folds the records of the system partition into counts, alerts and notifications. Deterministic,
 * and not thread-safe.
 *
 * <p>Job time never decreases. It advances with the nodes' monotonic clocks, and jumps ahead only
 * as far as the wall clocks of two nodes agree.
 *
 * <p>In version 1, evaluation is part of the fold, so every node evaluates every rule. From version
 * 2, one node evaluates each environment and logs the outcome.
 */
public final class JobState {
  /** The latest version of the state and its records. */
  public static final int VERSION = 2;

  private static final long EVALUATION_INTERVAL_MS = 500;

  /**
   * An immutable copy of the state. Version 1 has neither {@code version} nor {@code
   * deferredRanges}.
   */
  public record Snapshot(
      Watermark horizon,
      Map<Integer, CountedPrefix> prefixes,
      List<EnvironmentState.Snapshot> environments,
      List<Notification> outbox,
      @Nullable Integer version,
      @Nullable List<DeferredRange> deferredRanges) {
    public static final Snapshot EMPTY =
        new Snapshot(Watermark.START, Map.of(), List.of(), List.of(), null, null);
  }

  private final Map<Integer, EnvironmentState> environments = new LinkedHashMap<>();
  private final Map<String, EnvironmentState> environmentsByName = new HashMap<>();
  private final Map<Long, RuleState> rulesByNumber = new HashMap<>();
  private final Outbox outbox = new Outbox();
  private final Map<Integer, MeasurementPlan> plans = new ConcurrentHashMap<>();
  private final CountingProgress progress;
  private int version;
  private long ruleSetVersion;
  private long timeMs;

  public JobState(Snapshot snapshot) {
    ruleSetVersion = snapshot.horizon().ruleSetVersion();
    timeMs = snapshot.horizon().timeMs();
    version = Objects.requireNonNullElse(snapshot.version(), 1);
    progress =
        new CountingProgress(
            snapshot.prefixes(),
            Objects.requireNonNullElse(snapshot.deferredRanges(), List.of()),
            this::addDeltas);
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
        new TreeMap<>(progress.prefixes()),
        environments.values().stream()
            .map(environment -> environment.toSnapshot(isUpgraded()))
            .toList(),
        outbox.listAll(),
        isUpgraded() ? version : null,
        isUpgraded() ? progress.listAllRanges() : null);
  }

  /** Applies the next record, which the log's writer stamped with {@code appendTimeMs}. */
  public void applyRecord(JobRecord record, long appendTimeMs) {
    switch (record) {
      case JobRecord.Tick tick -> applyTick(tick, appendTimeMs);
      case JobRecord.RuleChanges changes -> applyRuleChanges(changes.groups());
      case JobRecord.Deliveries deliveries ->
          deliveries.notificationIdsByChannel().forEach(outbox::removeNotification);
      case JobRecord.Upgrade upgrade -> applyUpgrade(upgrade);
      case JobRecord.Evaluations logged -> logged.evaluations().forEach(this::applyEvaluation);
      case JobRecord.DeferredCommit commit -> progress.applyDeferredCommit(commit);
      case JobRecord.Eviction eviction -> applyEviction(eviction);
      case JobRecord.Snapshot _, JobRecord.Fragment _ -> {}
    }
  }

  /** Returns whether the records of version 2 may be logged. */
  public boolean isUpgraded() {
    return version > 1;
  }

  public Watermark getHorizon() {
    return new Watermark(ruleSetVersion, timeMs);
  }

  public CountingProgress progress() {
    return progress;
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
        : Optional.of(rule.getStatus(getCoveredHorizon(environmentId, environment), timeMs / 1000));
  }

  public Outbox outbox() {
    return outbox;
  }

  public StateMemory getMemory() {
    return new StateMemory(environments, outbox);
  }

  public String getEnvironmentName(int environmentId) {
    EnvironmentState environment = environments.get(environmentId);
    return environment == null ? Integer.toString(environmentId) : environment.name();
  }

  public Stream<RuleGroup> streamGroups() {
    return environments.values().stream().flatMap(environment -> environment.groups().stream());
  }

  /** Returns the names of the environments that have a suspended rule. */
  public List<String> listSuspendedEnvironments() {
    return environments.values().stream()
        .filter(environment ->
            environment.rules().stream().anyMatch(rule -> rule.isSuspended(timeMs / 1000)))
        .map(EnvironmentState::name)
        .toList();
  }

  /**
   * Returns evaluators for the rules that are due, by environment ID.
   *
   * @param isSelected gets the ID and the partitions of an environment
   */
  public Map<Integer, List<RuleEvaluator>> createEvaluators(
      BiPredicate<Integer, List<Integer>> isSelected) {
    Map<Integer, List<RuleEvaluator>> evaluators = new LinkedHashMap<>();
    environments.forEach((id, environment) -> {
      if (environment.dueSecond() <= timeMs / 1000
          && isSelected.test(id, environment.partitions())) {
        evaluators.put(
            id,
            environment.createEvaluators(
                getCoveredHorizon(id, environment).timeMs() / 1000, timeMs / 1000));
      }
    });
    evaluators.values().removeIf(List::isEmpty);
    return evaluators;
  }

  /** Returns whether {@code notification} still describes its alert to its recipient. */
  public boolean isCurrent(Notification notification) {
    Incident.Source source = notification.incident().source();
    Optional<Incident> open =
        Optional.ofNullable(environmentsByName.get(source.environment()))
            .map(environment -> environment.findRule(source.ruleId()))
            .flatMap(rule -> rule.findIncident(source))
            .filter(incident -> incident.recipients().contains(notification.recipient()));
    return notification.status() == Notification.Status.RESOLVED
        ? open.isEmpty()
        : open.filter(incident -> incident.startSecond() == notification.incident().startSecond())
            .isPresent();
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
    tick.commits().forEach(progress::applyCommit);
    if (timeMs / EVALUATION_INTERVAL_MS != previousTimeMs / EVALUATION_INTERVAL_MS) {
      environments.forEach((id, environment) -> {
        if (environment.hasInactiveRule()) {
          environment.activateRules(getCoveredHorizon(id, environment), timeMs / 1000);
        }
      });
      if (!isUpgraded()) {
        evaluateAllRules();
      }
    }
  }

  private void evaluateAllRules() {
    List<RuleEvaluator> evaluators;
    do {
      evaluators =
          createEvaluators((_, _) -> true).values().stream().flatMap(List::stream).toList();
      for (RuleEvaluator evaluator : evaluators) {
        while (evaluator.evaluateNext()) {}
        applyEvaluation(evaluator.toEvaluation());
      }
    } while (!evaluators.isEmpty());
  }

  private void applyUpgrade(JobRecord.Upgrade upgrade) {
    if (upgrade.version() > version) {
      version = upgrade.version();
      environments.values().forEach(environment -> environment.upgradeRules(timeMs / 1000));
    }
  }

  private void applyEvaluation(Evaluation evaluation) {
    RuleState rule = rulesByNumber.get(evaluation.measurementNumber());
    if (rule != null && rule.rule().revision() == evaluation.revision()) {
      rule.applyEvaluation(evaluation);
    }
  }

  private void applyEviction(JobRecord.Eviction eviction) {
    eviction.maxOutboxBytes().forEach(outbox::trimBacklog);
    for (long number : eviction.measurementNumbers()) {
      RuleState rule = rulesByNumber.get(number);
      if (rule != null) {
        rule.alerts().forEach(alert -> alert.suspendEvaluation(timeMs / 1000));
      }
    }
  }

  /** Adds the results for events that follow a prefix which covers {@code horizon}. */
  private void addDeltas(byte[] deltas, Watermark horizon) {
    // Whatever the writer's clock says, an event belongs neither to
    // an evaluated window nor to the future.
    long minSecond = horizon.timeMs() / 1000;
    long nowSecond = timeMs / 1000;
    Deltas.decodeDeltas(
        deltas,
        rulesByNumber,
        (rule, delta) ->
            rule.addTally(
                Math.clamp(delta.second(), minSecond, nowSecond), delta.tally(), nowSecond));
  }

  private void applyRuleChanges(List<RuleGroup> groups) {
    Set<Integer> changedEnvironmentIds = new HashSet<>();
    for (RuleGroup group : groups) {
      if (!hasRevision(group)) {
        getEnvironment(group)
            .replaceGroup(group, () -> ++ruleSetVersion, isUpgraded(), timeMs / 1000);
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
    EnvironmentState environment =
        environments.computeIfAbsent(
            group.environmentId(), _ -> new EnvironmentState(group, outbox, rulesByNumber));
    if (!group.rules().isEmpty()) {
      environmentsByName.put(environment.name(), environment);
    }
    return environment;
  }

  private Watermark getCoveredHorizon(int environmentId, EnvironmentState environment) {
    return progress.getCoveredHorizon(environmentId, environment.partitions(), getHorizon());
  }
}
