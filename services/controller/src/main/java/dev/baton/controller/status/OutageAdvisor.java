package dev.baton.controller.status;

import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.node.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Chooses the remedy for what waits for a failed log cluster. It names {@code abandon}, which loses
 * data, only when no other command can help.
 *
 * @param outageDurationsMs by log cluster, for how long its records have been in danger
 */
record OutageAdvisor(ClusterSnapshot snapshot, ToLongFunction<String> outageDurationsMs) {
  /** Evacuations, and the copies for consumers that are behind, end within this time. */
  private static final long RECOVERY_TIMEOUT_MS = 30_000;

  String describePartitionRemedy(String logCluster) {
    if (!snapshot.areRecordsThreatened(logCluster)) {
      return "its records are intact, and they resume once it passes its checks";
    }
    if (!hasHealthyFallback()) {
      return "restore it, or provide a healthy fallback cluster, to which running writers move";
    }
    return findRemedy(logCluster).orElse("running writers leave it by themselves");
  }

  /** Returns nothing while the writers may still resolve the wait by themselves. */
  Optional<String> findRemedy(String logCluster) {
    if (outageDurationsMs.applyAsLong(logCluster) < RECOVERY_TIMEOUT_MS) {
      return Optional.empty();
    }
    List<String> startingNames =
        snapshot.listLiveServers(logCluster).stream()
            .filter(node -> node.hasPhase(NodeStatus.Phase.STARTING))
            .map(NodeObservation::name)
            .toList();
    return Optional.of(
        startingNames.isEmpty()
            ? "restore it; only if it cannot return, run baton log-cluster abandon " + logCluster
            : "its records may be intact on %s, so resolve what these nodes report"
                .formatted(String.join(" and ", startingNames)));
  }

  private boolean hasHealthyFallback() {
    return snapshot.logClusters().values().stream()
        .anyMatch(entry ->
            entry.value().acceptsEvacuations()
                && !snapshot.listFailedLogClusters().contains(entry.value().name()));
  }
}
