package dev.baton.controller;

import dev.baton.common.Futures;
import dev.baton.common.PeriodicTask;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** Creates the metadata of a new cluster. */
final class Bootstrap {
  private static final int SYSTEM_PARTITION_COUNT = 1;
  private static final long RETRY_INTERVAL_MS = 100;

  private Bootstrap() {}

  /** Blocks until the cluster exists, and creates it while this controller leads. */
  static ClusterSettings awaitCluster(
      ClusterAccess cluster, BooleanSupplier isLeader, ControlSettings settings) {
    TableCache<ClusterSettings> existing = cluster.awaitTable(Tables.SETTINGS);
    try (var _ =
        new PeriodicTask(
            "bootstrap",
            RETRY_INTERVAL_MS,
            () -> isLeader.getAsBoolean() && existing.getEntry(Tables.SINGLETON_KEY).isEmpty(),
            () -> Futures.awaitResult(cluster.metadata().commit(listInitialChanges(settings))))) {
      return cluster.awaitSettings();
    }
  }

  private static List<Change> listInitialChanges(ControlSettings settings) {
    ClusterSettings created =
        new ClusterSettings(
            UUID.randomUUID().toString(),
            settings.partitionCount(),
            SYSTEM_PARTITION_COUNT,
            settings.logClusters().getFirst().name());
    List<Change> changes = new ArrayList<>();
    changes.add(Tables.SETTINGS.put(Tables.SINGLETON_KEY, created, Versioned.ABSENT));
    for (LogCluster logCluster : settings.logClusters()) {
      changes.add(Tables.LOG_CLUSTERS.put(logCluster.name(), logCluster, Versioned.ABSENT));
    }
    return changes;
  }
}
