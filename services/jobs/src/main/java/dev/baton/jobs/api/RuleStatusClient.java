package dev.baton.jobs.api;

import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.common.UnavailableException;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.metadata.Table;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads rule statuses from the first job node that answers. Thread-safe and blocking. */
final class RuleStatusClient {
  private static final long TIMEOUT_MS = 2_000;
  private static final long CHANGE_TIMEOUT_MS = 5_000;

  private final ClusterAccess cluster;
  private final TableCache<Placement> placements;
  private final TableCache<NodeInfo> nodes;
  private final String systemPartitionKey;

  RuleStatusClient(ClusterAccess cluster) {
    this.cluster = cluster;
    placements = cluster.awaitTable(Tables.PLACEMENTS);
    nodes = cluster.awaitTable(Tables.NODES);
    systemPartitionKey = Table.formatKey(cluster.awaitSettings().partitionCount());
  }

  Optional<RuleStatus> findStatus(int environmentId, String ruleId) {
    return Optional.ofNullable(readStatuses(environmentId, List.of(ruleId)).get(ruleId));
  }

  /**
   * Waits until the jobs have {@code rule} or a later revision, and returns false after a timeout.
   */
  boolean awaitRevision(int environmentId, Rule rule) {
    return awaitReply(
        environmentId,
        rule,
        reply ->
            reply.statuses().values().stream()
                .anyMatch(status -> status.rule().revision() >= rule.revision()));
  }

  /** Like {@link #awaitRevision}, until the jobs lack {@code rule} and cannot get it any more. */
  boolean awaitDeletion(int environmentId, Rule rule) {
    return awaitReply(
        environmentId,
        rule,
        reply ->
            reply.statuses().isEmpty()
                && (reply.groupRevisions() == null
                    || reply.groupRevisions().getOrDefault(RuleStore.getGroupIndex(rule.id()), 0L)
                        >= rule.revision()));
  }

  Map<String, RuleStatus> readStatuses(int environmentId, List<String> ruleIds) {
    return readReply(environmentId, ruleIds).statuses();
  }

  private boolean awaitReply(int environmentId, Rule rule, Predicate<RuleStatus.Reply> isApplied) {
    try {
      return Polling.waitUntil(
          CHANGE_TIMEOUT_MS, () -> isApplied.test(readReply(environmentId, List.of(rule.id()))));
    } catch (UnavailableException _) {
      return false;
    }
  }

  private RuleStatus.Reply readReply(int environmentId, List<String> ruleIds) {
    String reason = "the cluster has no job node";
    for (String name : listJobNodes()) {
      try {
        NodeInfo node =
            nodes
                .getValue(name)
                .orElseThrow(() -> new UnavailableException("it is not registered"));
        return Futures.awaitResult(
            cluster
                .rpc()
                .call(
                    node.rpcEndpoint(),
                    RuleStatus.METHOD,
                    new RuleStatus.Request(environmentId, ruleIds),
                    TIMEOUT_MS));
      } catch (UnavailableException e) {
        reason = name + " does not answer or is catching up";
      }
    }
    throw new UnavailableException("the counts of rules are unavailable: " + reason);
  }

  /** The placed nodes come first. One that has just restarted is ready before it is placed. */
  private List<String> listJobNodes() {
    return Stream.concat(
            placements.getValue(systemPartitionKey).stream()
                .flatMap(placement -> placement.jobNodes().stream()),
            nodes.listValues().stream().filter(node -> node.role() == Role.JOB).map(NodeInfo::name))
        .distinct()
        .toList();
  }
}
