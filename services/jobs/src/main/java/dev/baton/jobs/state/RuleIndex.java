package dev.baton.jobs.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The rules of all environments by measurement number, with the totals and subsets that a job node
 * checks every second. They stay correct only if every change of a rule's windows or alerts goes
 * through {@link #updateRule}. Part of the {@link JobState}.
 */
final class RuleIndex {
  private final Map<Long, RuleState> rulesByNumber = new HashMap<>();

  /** May still have rules whose suspension has ended. */
  private final Set<RuleState> suspendedRules = new LinkedHashSet<>();

  private long reservedBytes;
  private long windowBytes;

  Map<Long, RuleState> rulesByNumber() {
    return Collections.unmodifiableMap(rulesByNumber);
  }

  long reservedBytes() {
    return reservedBytes;
  }

  long windowBytes() {
    return windowBytes;
  }

  void addRule(RuleState rule, long nowSecond) {
    rulesByNumber.put(rule.measurementNumber(), rule);
    reservedBytes += rule.reservedBytes();
    indexState(rule, nowSecond);
  }

  void removeRule(RuleState rule) {
    rulesByNumber.remove(rule.measurementNumber());
    reservedBytes -= rule.reservedBytes();
    windowBytes -= rule.estimateWindowBytes();
    suspendedRules.remove(rule);
  }

  void updateRule(RuleState rule, long nowSecond, Consumer<RuleState> change) {
    windowBytes -= rule.estimateWindowBytes();
    change.accept(rule);
    indexState(rule, nowSecond);
  }

  /** {@code nowSecond} must not decrease between calls. */
  List<String> listSuspendedEnvironments(long nowSecond) {
    suspendedRules.removeIf(rule -> !rule.isSuspended(nowSecond));
    return listEnvironmentNames(suspendedRules);
  }

  private void indexState(RuleState rule, long nowSecond) {
    windowBytes += rule.estimateWindowBytes();
    if (rule.isSuspended(nowSecond)) {
      suspendedRules.add(rule);
    }
  }

  private static List<String> listEnvironmentNames(Set<RuleState> rules) {
    return rules.stream().map(RuleState::environmentName).distinct().toList();
  }
}
