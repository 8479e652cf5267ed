package dev.baton.jobs.state;

import static java.util.Objects.requireNonNull;

import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.RuleGroup;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rules of one environment. */
final class EnvironmentState {
  record Snapshot(List<RuleGroup> groups, Map<String, RuleState.Snapshot> rules) {}

  private final List<Integer> partitions;
  private final Outbox outbox;
  private final Map<Long, RuleState> rulesByNumber;
  private final Map<Integer, RuleGroup> groups = new TreeMap<>();
  private final Map<String, RuleState> rules = new TreeMap<>();

  /** Only saves work: evaluating before this second is covered would change nothing. */
  private long dueSecond;

  /**
   * {@code rulesByNumber} is the index of all environments' rules, in which this one maintains its
   * own.
   */
  EnvironmentState(List<Integer> partitions, Outbox outbox, Map<Long, RuleState> rulesByNumber) {
    this.partitions = partitions;
    this.outbox = outbox;
    this.rulesByNumber = rulesByNumber;
  }

  List<Integer> partitions() {
    return partitions;
  }

  long dueSecond() {
    return dueSecond;
  }

  Collection<RuleState> rules() {
    return rules.values();
  }

  @Nullable RuleState findRule(String id) {
    return rules.get(id);
  }

  long getRevision(int groupIndex) {
    RuleGroup group = groups.get(groupIndex);
    return group == null ? 0 : group.revision();
  }

  Snapshot toSnapshot() {
    Map<String, RuleState.Snapshot> snapshots = new LinkedHashMap<>();
    rules.forEach((id, rule) -> snapshots.put(id, rule.toSnapshot()));
    return new Snapshot(List.copyOf(groups.values()), snapshots);
  }

  void restoreSnapshot(Snapshot snapshot, long nowSecond) {
    for (RuleGroup group : snapshot.groups()) {
      groups.put(group.index(), group);
      group
          .rules()
          .forEach(rule ->
              putRule(group, rule, requireNonNull(snapshot.rules().get(rule.id())), nowSecond));
    }
  }

  /** Creates, changes and deletes rules so that they match {@code group}. */
  void replaceGroup(RuleGroup group, LongSupplier nextMeasurementNumber, long nowSecond) {
    RuleGroup previous = groups.put(group.index(), group);
    Set<String> retainedIds = group.rules().stream().map(Rule::id).collect(Collectors.toSet());
    for (Rule rule : previous == null ? List.<Rule>of() : previous.rules()) {
      if (!retainedIds.contains(rule.id())) {
        removeRule(rule.id()).resolveIncidents(nowSecond);
      }
    }
    for (Rule rule : group.rules()) {
      RuleState current = rules.get(rule.id());
      if (current == null) {
        putRule(
            group,
            rule,
            RuleState.Snapshot.createEmpty(nextMeasurementNumber.getAsLong(), List.of()),
            nowSecond);
      } else if (current.rule().revision() != rule.revision()) {
        putRule(
            group,
            rule,
            removeRule(rule.id()).migrateTo(rule, nextMeasurementNumber, nowSecond),
            nowSecond);
      }
    }
    dueSecond = 0;
  }

  void evaluateAlerts(Watermark covered, long nowSecond) {
    if (dueSecond <= covered.timeMs() / 1000) {
      dueSecond = Long.MAX_VALUE;
      for (RuleState rule : rules.values()) {
        dueSecond = Math.min(dueSecond, rule.evaluateAlerts(covered, nowSecond));
      }
    }
  }

  private void putRule(RuleGroup group, Rule rule, RuleState.Snapshot snapshot, long nowSecond) {
    RuleState state = new RuleState(group.environmentName(), rule, outbox, snapshot, nowSecond);
    rules.put(rule.id(), state);
    rulesByNumber.put(state.measurementNumber(), state);
  }

  private RuleState removeRule(String id) {
    RuleState state = requireNonNull(rules.remove(id));
    rulesByNumber.remove(state.measurementNumber());
    return state;
  }
}
