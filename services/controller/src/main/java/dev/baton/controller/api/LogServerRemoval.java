package dev.baton.controller.api;

import dev.baton.common.ConflictException;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.node.NodeCondition;
import dev.baton.node.NodeStatus;
import java.util.List;

/** Decides whether a log cluster can do without one of its servers. */
final class LogServerRemoval {
  private static final int REQUIRED_ZONE_COUNT = 3;

  private LogServerRemoval() {}

  /** Throws {@link ConflictException} if {@code node} is a log server that is still needed. */
  static void checkRemoval(NodeInfo node, ClusterSnapshot snapshot) {
    String logCluster = node.logCluster();
    if (logCluster == null
        || snapshot.routes().values().stream()
            .flatMap(route -> route.segments().stream())
            .noneMatch(segment -> segment.logCluster().equals(logCluster))) {
      return;
    }
    List<NodeObservation> others =
        snapshot.listNodes(Role.LOG).stream()
            .filter(other -> logCluster.equals(other.info().logCluster()))
            .filter(other -> !other.name().equals(node.name()))
            .toList();
    if (others.stream().map(other -> other.info().zone()).distinct().count()
        < REQUIRED_ZONE_COUNT) {
      throw new ConflictException(
          "log cluster \"%s\" would span fewer than %d zones without \"%s\"; first start another log server in zone \"%s\", or retire the log cluster"
              .formatted(logCluster, REQUIRED_ZONE_COUNT, node.name(), node.zone()));
    }
    for (NodeObservation other : others) {
      // Servers of one zone share no segment.
      if (!other.info().zone().equals(node.zone()) && !hasAllCopies(other)) {
        throw new ConflictException(
            "node \"%s\" may hold the last copy of some records: \"%s\" is down, is not ready or reports a missing copy"
                .formatted(node.name(), other.name()));
      }
    }
  }

  private static boolean hasAllCopies(NodeObservation server) {
    NodeStatus status = server.status();
    return !server.isDown()
        && status != null
        && status.isReady()
        && status.conditions().stream()
            .noneMatch(condition -> condition.kind() == NodeCondition.Kind.MISSING_COPY);
  }
}
