package dev.baton.jobs.node;

import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.state.RuleCosts;
import dev.baton.jobs.state.RuleSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reserves the memory for the groups of one record. Not thread-safe. */
final class RuleReservations {
  // An environment may hold this many times what stays free, so a small one is admitted after large
  // ones are refused, and edits after new rules are.
  private static final int GROUP_RATIO = 4;
  private static final int EDIT_RATIO = 8;

  private final RuleSet rules;
  private final Map<Integer, Long> bytesByEnvironmentId = new HashMap<>();
  private long freeBytes;

  RuleReservations(RuleSet rules, long limitBytes) {
    this.rules = rules;
    freeBytes = limitBytes - rules.getMemory().sumReservedBytes();
  }

  static long sumBytes(List<Rule> rules) {
    return rules.stream().mapToLong(RuleCosts::estimateReservedBytes).sum();
  }

  /**
   * Returns {@code group} if it fits. Otherwise returns its deletions and those edits that fit,
   * under a revision that the whole group can still replace.
   */
  Optional<RuleGroup> admitGroup(RuleGroup group) {
    long growthBytes =
        sumBytes(group.rules())
            - rules.getMemory().getReservedBytes(group.environmentId(), group.index());
    if (tryReserve(group.environmentId(), growthBytes, GROUP_RATIO)) {
      return Optional.of(group);
    }
    return rules
        .streamGroups(group.environmentId())
        .filter(
            logged -> logged.index() == group.index() && logged.revision() < group.revision() - 1)
        .findFirst()
        .flatMap(logged -> admitChanges(logged, group));
  }

  private Optional<RuleGroup> admitChanges(RuleGroup logged, RuleGroup group) {
    Map<String, Rule> runningById =
        logged.rules().stream().collect(Collectors.toMap(Rule::id, rule -> rule));
    List<Rule> admitted = new ArrayList<>();
    for (Rule rule : group.rules()) {
      Rule running = runningById.get(rule.id());
      if (running != null) {
        long growthBytes =
            RuleCosts.estimateReservedBytes(rule) - RuleCosts.estimateReservedBytes(running);
        admitted.add(tryReserve(group.environmentId(), growthBytes, EDIT_RATIO) ? rule : running);
      }
    }
    return Set.copyOf(admitted).equals(Set.copyOf(logged.rules()))
        ? Optional.empty()
        : Optional.of(group.withRules(group.revision() - 1, admitted));
  }

  private boolean tryReserve(int environmentId, long growthBytes, int maxRatio) {
    long environmentBytes =
        growthBytes
            + bytesByEnvironmentId.computeIfAbsent(
                environmentId, rules.getMemory()::getReservedBytes);
    if (growthBytes > 0 && environmentBytes > maxRatio * (freeBytes - growthBytes)) {
      return false;
    }
    bytesByEnvironmentId.put(environmentId, environmentBytes);
    freeBytes -= growthBytes;
    return true;
  }
}
