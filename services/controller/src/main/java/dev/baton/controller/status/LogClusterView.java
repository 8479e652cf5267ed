package dev.baton.controller.status;

import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.log.segment.HealthCheck;
import dev.baton.metadata.registry.LogCluster;
import java.util.List;

/**
 * A log cluster in a reply. It has only the names of the client properties, whose values may be
 * secrets.
 *
 * @param partitionCount the data partitions that are written to it
 * @param fallback whether partitions may be evacuated to it
 * @param evacuatedCount the data partitions whose latest move was an evacuation from it
 */
public record LogClusterView(
    String name,
    String engine,
    String address,
    List<String> clientPropertyNames,
    boolean retired,
    boolean fallback,
    long partitionCount,
    long evacuatedCount,
    List<HealthCheck> checks) {
  public static LogClusterView of(LogCluster logCluster, ClusterSnapshot snapshot) {
    String name = logCluster.name();
    return new LogClusterView(
        name,
        logCluster.engine(),
        logCluster.address(),
        logCluster.clientProperties().keySet().stream().sorted().toList(),
        logCluster.retired(),
        logCluster.acceptsEvacuations(),
        snapshot.routes().values().stream()
            .filter(route ->
                snapshot.isDataPartition(route.partition())
                    && route.currentSegment().logCluster().equals(name))
            .count(),
        snapshot.routes().headMap(snapshot.settings().partitionCount()).values().stream()
            .flatMap(route -> route.findEvacuation().stream())
            .filter(departure -> departure.logCluster().equals(name))
            .count(),
        logCluster.retired()
            ? List.of()
            : snapshot.logClusterHealth().getOrDefault(name, List.of()));
  }
}
