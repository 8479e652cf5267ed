package dev.baton.replica;

import dev.baton.common.BatonException;
import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import dev.baton.replica.file.EventFilter;
import dev.baton.replica.file.FileSet;
import dev.baton.replica.file.LocalDisk;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restored metadata may be older than a surviving replica, and then lacks the partitions to which
 * an environment was widened. Queries would omit their events.
 */
public final class RestoredPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredPartitions.class);

  private RestoredPartitions() {}

  /**
   * Adds each partition whose files on this node may be new to the restored cluster to the
   * environments that have events in them. Blocks until that is committed. Call it before the
   * replicas start, which delete a restore's marks and serve the files to their peers.
   */
  public static void includeInEnvironments(NodeContext node) {
    ClusterSettings settings = node.cluster().awaitSettings();
    ShardStorage storage =
        new ShardStorage(
            LocalDisk.ofNode(node.dataDirectory()),
            settings.clusterId(),
            node.cluster().watchFeatures());
    Map<Integer, Map<Integer, Long>> endSequencesById = new HashMap<>();
    for (int partition : listUnknownPartitions(node.dataDirectory(), settings)) {
      addEnvironments(new ShardFiles(storage, partition), endSequencesById);
    }
    Polling.waitUntil(
        Long.MAX_VALUE / 2,
        () ->
            endSequencesById.isEmpty()
                || tryInclude(node.cluster().metadata(), settings, endSequencesById));
  }

  /** A node that missed the restore has no marks, and neither has a directory that was put back. */
  private static List<Integer> listUnknownPartitions(Path dataDirectory, ClusterSettings settings) {
    ClusterSettings.LastLogRestart restart = settings.lastLogRestart();
    try {
      Set<Integer> continued =
          ReplicaBackup.readManifests(dataDirectory).stream()
              .filter(manifest -> restart != null && manifest.lastAppendTimeMs() > restart.timeMs())
              .map(Manifest::partition)
              .collect(Collectors.toSet());
      return LocalDisk.ofNode(dataDirectory).listPartitions().stream()
          .filter(partition -> partition < settings.partitionCount())
          .filter(partition ->
              ReplicaBackup.isGapPermitted(dataDirectory, partition)
                  || (restart != null && !continued.contains(partition)))
          .toList();
    } catch (IOException e) {
      // The replicas report this fault when they start.
      LOG.warn("Cannot list the replicas in {}: {}", dataDirectory, e.toString());
      return List.of();
    }
  }

  /** Records the end of the shard's files, by partition, for each environment that they have. */
  private static void addEnvironments(
      ShardFiles shard, Map<Integer, Map<Integer, Long>> endSequencesById) {
    try {
      shard.loadFiles();
      ReplicaBackup.listAllFiles(shard);
      try (FileSet files = shard.acquireFiles()) {
        for (int id : files.measureBytes(_ -> EventFilter.ALL).keySet()) {
          endSequencesById
              .computeIfAbsent(id, _ -> new TreeMap<>())
              .put(shard.partition(), files.manifest().files().getLast().content().endSequence());
        }
      }
    } catch (IOException | BatonException e) {
      // The replica reports this fault when it starts.
      LOG.warn("Cannot list the environments of partition {}: {}", shard.partition(), e.toString());
    } finally {
      shard.closeFiles();
    }
  }

  private static boolean tryInclude(
      MetadataStore metadata,
      ClusterSettings settings,
      Map<Integer, Map<Integer, Long>> endSequencesById) {
    try {
      // A later deletion also changes its environment's entry, and so fails the commit.
      Map<String, Versioned<Environment>> environments =
          Futures.awaitResult(metadata.readTable(Tables.ENVIRONMENTS));
      ClusterSettings.LastLogRestart restart = settings.lastLogRestart();
      Map<Integer, List<Versioned<Deletion>>> deletionsById =
          Futures.awaitResult(metadata.readTable(Tables.DELETIONS)).values().stream()
              .filter(entry -> restart != null && entry.value().requestTimeMs() > restart.timeMs())
              .collect(Collectors.groupingBy(entry -> entry.value().environmentId()));
      for (Versioned<Environment> entry : environments.values()) {
        int id = entry.value().id();
        Map<Integer, Long> added = new TreeMap<>(endSequencesById.getOrDefault(id, Map.of()));
        entry.value().partitions().forEach(added::remove);
        if (!added.isEmpty()) {
          List<Change> changes = new ArrayList<>();
          changes.add(
              Tables.ENVIRONMENTS.put(
                  id,
                  entry.value().includePartitions(List.copyOf(added.keySet())),
                  entry.version()));
          deletionsById
              .getOrDefault(id, List.of())
              .forEach(deletion -> changes.add(extendDeletion(deletion, added)));
          Futures.awaitResult(metadata.commit(changes));
        }
      }
      return true;
    } catch (ConflictException | UnavailableException _) {
      return false;
    }
  }

  /** A dataset that was deleted since the restore must not return with the added partitions. */
  private static Change extendDeletion(Versioned<Deletion> entry, Map<Integer, Long> added) {
    Deletion deletion = entry.value();
    Map<Integer, Long> endSequences = new TreeMap<>(added);
    endSequences.putAll(deletion.endSequences());
    return Tables.DELETIONS.put(
        deletion.key(),
        new Deletion(
            deletion.environmentId(),
            deletion.environment(),
            deletion.dataset(),
            endSequences,
            deletion.requestTimeMs(),
            null),
        entry.version());
  }
}
