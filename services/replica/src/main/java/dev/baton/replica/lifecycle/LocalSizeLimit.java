package dev.baton.replica.lifecycle;

import dev.baton.common.Feature;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.Manifest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The size limit of a node that decides alone, before {@link Feature#CLUSTER_WIDE_RETENTION}. A
 * node above {@code replica_max_bytes} may hold another's replicas, so it drops only the share by
 * which all partitions exceed the space of all nodes. A partition of unknown size counts as empty.
 * Thread-safe.
 */
final class LocalSizeLimit {

  private final Peers peers;
  private final Collection<Replica> replicas;
  private final AgreedLimits limits;

  private volatile Map<Integer, Long> remoteSizes = Map.of();

  /** Works on {@code replicas}, which is a live view. */
  LocalSizeLimit(Peers peers, Collection<Replica> replicas, AgreedLimits limits) {

    this.peers = peers;
    this.replicas = replicas;
    this.limits = limits;
  }

  /** Measures the other partitions if this node is above the limit. */
  CompletableFuture<?> measureRemotePartitions() {
    long maxBytes = limits.computeLimits().maxBytes();
    Map<Integer, Long> localSizes =
        replicas.stream()
            .filter(Replica::isPlaced)
            .flatMap(replica -> replica.files().findManifest().stream())
            .collect(Collectors.toMap(Manifest::partition, Manifest::sizeBytes));
    CompletableFuture<Map<Integer, Long>> sizes =
        maxBytes == 0 || sumBytes(localSizes) <= maxBytes
            ? CompletableFuture.completedFuture(Map.of())
            : peers.measureKeptBytes();
    return sizes.thenAccept(measured -> remoteSizes = measured);
  }

  /**
   * Returns the limits for this node's replicas, whose sizes by partition are {@code localSizes}.
   */
  ReplicaSettings computeLimits(Map<Integer, Long> localSizes) {
    ReplicaSettings settings = limits.computeLimits();
    Map<Integer, Long> sizes = new HashMap<>(remoteSizes);
    sizes.putAll(localSizes);
    long fullestBytes =
        new SizePolicy(settings, limits.collectZones()).computeFullestBytes(sizes.values());
    double keptShare = (double) settings.maxBytes() / Math.max(1, fullestBytes);
    return settings.raiseMaxBytes((long) (keptShare * sumBytes(localSizes)));
  }

  private static long sumBytes(Map<Integer, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
