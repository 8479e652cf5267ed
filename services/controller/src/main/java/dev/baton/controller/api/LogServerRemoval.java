package dev.baton.controller.api;

import dev.baton.common.ConflictException;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.node.NodeCondition;
import dev.baton.node.NodeStatus;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Decides whether a log cluster can do without one of its servers. */
final class LogServerRemoval {
  private static final int REQUIRED_ZONE_COUNT = 3;

  private LogServerRemoval() {}

  /** Throws {@link ConflictException} if {@code node} is a log server that is still needed. */
  static void checkRemoval(NodeInfo node, ClusterSnapshot snapshot) {
    String logCluster = node.logCluster();
    if (!isInUse(node, snapshot)) {
      return;
    }
    List<NodeObservation> others =
        snapshot.listNodes(Role.LOG).stream()
            .filter(other -> Objects.equals(logCluster, other.info().logCluster()))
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

  /** Returns whether {@code node} is a server of a log cluster that stores a segment or a copy. */
  static boolean isInUse(NodeInfo node, ClusterSnapshot snapshot) {
    String logCluster = node.logCluster();
    return logCluster != null
        && snapshot.routes().values().stream()
            .flatMap(route -> route.segments().stream())
            .anyMatch(segment -> segment.isStoredOn(logCluster));
  }

  /** The servers report an earlier removal only seconds later, so their status does not suffice. */
  static void checkEnsembles(
      String name, Set<List<String>> ensembles, Set<String> registeredNames) {
    for (List<String> ensemble : ensembles) {
      if (ensemble.contains(name) && !registeredNames.containsAll(ensemble)) {
        throw new ConflictException(
            "node \"%s\" holds one of the last two copies of a segment on %s; repeat the request once that segment is trimmed"
                .formatted(name, ensemble));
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
