package dev.baton.controller.retention;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.log.Checkpoint;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Retention;
import dev.baton.metadata.registry.Tables;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the consumers need of the log. The consumers are read after {@code retention}, which every
 * registration rewrites, so a compare-and-set of {@code retention} proves that none was missed.
 */
record RetentionState(
    Versioned<Retention> retention,
    List<ConsumerProgress> consumers,
    RecoveryStarts recoveryStarts,
    ClusterSnapshot snapshot) {

  static RetentionState loadFrom(MetadataStore metadata, ClusterSnapshot snapshot) {
    Versioned<Retention> retention =
        Futures.awaitResult(metadata.readEntry(Tables.RETENTION, Tables.SINGLETON_KEY))
            .orElse(new Versioned<>(new Retention(Map.of()), Versioned.ABSENT));
    return new RetentionState(
        retention,
        Futures.awaitResult(MetadataReads.readValues(metadata, Tables.CONSUMERS)),
        RecoveryStarts.mergeReports(metadata, snapshot.writers().values()),
        snapshot);
  }

  /**
   * Returns the checkpoint from which each consumer needs {@code partition}, by consumer key. A
   * placed replica or job that has not registered yet needs everything that is retained.
   */
  Map<String, Checkpoint> getConsumerCheckpoints(int partition) {
    Map<String, Checkpoint> checkpoints = new TreeMap<>();
    Checkpoint start = retention.value().startOf(partition);
    Placement placement = snapshot.getPlacement(partition);
    placement
        .replicas()
        .forEach(node ->
            checkpoints.put(
                ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, node), start));
    if (placement.replicas().isEmpty() && snapshot.isDataPartition(partition)) {
      checkpoints.put(
          ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, "(not placed)"), start);
    }
    if (!placement.jobNodes().isEmpty()) {
      ConsumerProgress.JOB_NAMES.forEach(job ->
          checkpoints.put(ConsumerProgress.formatKey(ConsumerProgress.Kind.JOB, job), start));
    }
    for (ConsumerProgress consumer : consumers) {
      PartitionProgress progress = consumer.partitions().get(partition);
      if (progress != null) {
        checkpoints.put(consumer.key(), progress.checkpoint());
      }
    }
    return checkpoints;
  }

  /**
   * Returns the earliest of {@code start} and the checkpoints from which consumers need {@code
   * partition}.
   */
  Checkpoint limitToConsumers(int partition, Checkpoint start) {
    return Stream.concat(Stream.of(start), getConsumerCheckpoints(partition).values().stream())
        .min(Comparator.comparing(Checkpoint::position))
        .orElseThrow();
  }

  /** Stores those of {@code starts} that are later than the stored ones, and returns the result. */
  Retention advanceStarts(MetadataStore metadata, Map<Integer, Checkpoint> starts) {
    Map<Integer, Checkpoint> merged = new TreeMap<>(retention.value().starts());
    starts.forEach((partition, start) -> {
      if (start.position().compareTo(retention.value().startOf(partition).position()) > 0) {
        merged.put(partition, start);
      }
    });
    Retention advanced = new Retention(merged);
    if (!advanced.equals(retention.value())) {
      Futures.awaitResult(
          metadata.commit(
              List.of(Tables.RETENTION.put(Tables.SINGLETON_KEY, advanced, retention.version()))));
    }
    return advanced;
  }
}
