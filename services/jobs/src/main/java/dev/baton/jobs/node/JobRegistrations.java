package dev.baton.jobs.node;

import dev.baton.common.Futures;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.ConsumerRegistration;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The jobs' entries in the consumer registry. One commit covers both jobs, so both entries get the
 * same progress. On the system partition, that is the prefix which the latest snapshot describes.
 * Thread-safe.
 */
final class JobRegistrations {

  private final List<ConsumerRegistration> registrations;
  private final List<Integer> partitions;

  JobRegistrations(MetadataStore metadata, ClusterSettings settings) {
    registrations =
        ConsumerProgress.JOB_NAMES.stream()
            .map(name -> new ConsumerRegistration(metadata, ConsumerProgress.Kind.JOB, name))
            .toList();
    partitions = IntStream.range(0, settings.totalPartitionCount()).boxed().toList();
  }

  /** Registers the jobs if necessary, and returns checkpoints from which the log is retained. */
  CompletableFuture<ConsumerProgress> registerJobs() {
    return registrations
        .getFirst()
        .registerPartitions(partitions)
        .thenCompose(_ -> registrations.getLast().registerPartitions(partitions));
  }

  CompletableFuture<List<ConsumerProgress>> publishProgress(
      Map<Integer, PartitionProgress> progress) {
    return Futures.collectAll(
        registrations.stream()
            .map(registration -> registration.publishProgress(progress))
            .toList());
  }
}
