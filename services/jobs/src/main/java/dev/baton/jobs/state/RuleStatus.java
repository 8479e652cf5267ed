package dev.baton.jobs.state;

import dev.baton.jobs.rule.Rule;
import dev.baton.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;

/**
 * What the jobs know of one rule.
 *
 * @param rule the revision that the other fields describe
 * @param eventCount all events that a trigger matched, or the eligible events of an SLO's period
 * @param triggered for each of the rule's alerts, whether it fires
 */
public record RuleStatus(
    Rule rule,
    boolean active,
    long eventCount,
    long goodCount,
    double budgetRemaining,
    List<Boolean> triggered) {
  /** Served by every job node whose copy of the job state is fresh. */
  public static final RpcMethod<Request, Reply> METHOD =
      RpcMethod.ofJson("jobs.rule-status", Request.class, Reply.class);

  /** Asks for some rules of one environment. */
  public record Request(int environmentId, List<String> ruleIds) {}

  /** The statuses by rule ID, of those rules that have reached the jobs. */
  public record Reply(Map<String, RuleStatus> statuses) {}

  /** Returns the status of a rule that has not reached the jobs. */
  public static RuleStatus createPending(Rule rule) {
    return new RuleStatus(rule, false, 0, 0, 1, List.of());
  }

  public boolean isTriggered(int alertIndex) {
    return alertIndex < triggered.size() && triggered.get(alertIndex);
  }
}
