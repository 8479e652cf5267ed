package dev.baton.controller.placement;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The entries by which replicas retain the log. Its calls block. */
final class ReplicaRegistrations {
  private final MetadataStore metadata;

  ReplicaRegistrations(MetadataStore metadata) {
    this.metadata = metadata;
  }

  /** Stops retaining the log for replicas that were dropped, whose nodes may never return. */
  void releaseDroppedReplicas(ClusterSnapshot snapshot) {
    for (ConsumerProgress consumer : listReplicaConsumers(snapshot)) {
      List<Versioned<Placement>> dropped =
          snapshot.placements().values().stream()
              .filter(entry ->
                  consumer.partitions().containsKey(entry.value().partition())
                      && !entry.value().replicas().contains(consumer.name()))
              .toList();
      if (!dropped.isEmpty()) {
        Futures.awaitResult(metadata.readEntry(Tables.CONSUMERS, consumer.key()))
            .ifPresent(entry -> releasePartitions(entry, dropped));
      }
    }
  }

  private void releasePartitions(
      Versioned<ConsumerProgress> entry, List<Versioned<Placement>> placements) {
    ConsumerProgress consumer = entry.value();
    Map<Integer, PartitionProgress> retained = new TreeMap<>(consumer.partitions());
    List<Change> changes = new ArrayList<>();
    for (Versioned<Placement> placement : placements) {
      retained.remove(placement.value().partition());
      changes.add(
          Tables.PLACEMENTS.check(
              Table.formatKey(placement.value().partition()), placement.version()));
    }
    changes.add(
        Tables.CONSUMERS.put(
            consumer.key(),
            new ConsumerProgress(consumer.kind(), consumer.name(), retained),
            entry.version()));
    Futures.awaitResult(metadata.commit(changes));
  }

  static List<ConsumerProgress> listReplicaConsumers(ClusterSnapshot snapshot) {
    return snapshot.consumers().stream()
        .filter(consumer -> consumer.kind() == ConsumerProgress.Kind.REPLICA)
        .toList();
  }
}
