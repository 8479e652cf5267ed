package dev.baton.cli.backup;

import dev.baton.common.Polling;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeStatus;
import dev.baton.node.PartitionStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Lets a backup include the events that replicas still hold in memory. */
final class FlushBarrier {
  private static final long STATUS_TIMEOUT_MS = 5_000;
  private static final long WRITER_TIMEOUT_MS = 5_000;
  private static final long FLUSH_TIMEOUT_MS = 120_000;

  private FlushBarrier() {}

  /**
   * Blocks until a replica of each partition has flushed the events acked before this call. Returns
   * the partitions for which that timed out, or whose end no writer reported.
   */
  static Set<Integer> awaitFlushes(ClusterAccess cluster, int partitionCount) {
    Map<Integer, Long> unflushedEnds = new TreeMap<>();
    Set<Integer> unconfirmed = new TreeSet<>(IntStream.range(0, partitionCount).boxed().toList());
    Polling.waitUntil(
        WRITER_TIMEOUT_MS,
        () -> {
          for (PartitionStatus status : fetchStatuses(cluster)) {
            unflushedEnds.merge(status.partition(), getSequence(status), Math::max);
            if (status instanceof PartitionStatus.Writing) {
              unconfirmed.remove(status.partition());
            }
          }
          return unconfirmed.isEmpty();
        });
    unflushedEnds.keySet().removeIf(partition -> partition >= partitionCount);
    TableCache<ConsumerProgress> consumers = cluster.awaitTable(Tables.CONSUMERS);
    Polling.waitUntil(
        FLUSH_TIMEOUT_MS,
        () -> {
          for (ConsumerProgress consumer : consumers.listValues()) {
            if (consumer.kind() == ConsumerProgress.Kind.REPLICA) {
              consumer
                  .partitions()
                  .forEach((partition, progress) ->
                      unflushedEnds.computeIfPresent(
                          partition,
                          (_, end) -> progress.checkpoint().sequence() >= end ? null : end));
            }
          }
          return unflushedEnds.isEmpty();
        });
    unconfirmed.addAll(unflushedEnds.keySet());
    return unconfirmed;
  }

  private static List<PartitionStatus> fetchStatuses(ClusterAccess cluster) {
    List<CompletableFuture<List<PartitionStatus>>> replies =
        cluster.awaitTable(Tables.NODES).listValues().stream()
            .map(node ->
                cluster
                    .rpc()
                    .call(node.rpcEndpoint(), NodeStatus.METHOD, "backup", STATUS_TIMEOUT_MS)
                    .thenApply(NodeStatus::partitions)
                    .exceptionally(_ -> List.of()))
            .toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  private static long getSequence(PartitionStatus status) {
    return switch (status) {
      case PartitionStatus.Writing writing -> writing.confirmed().sequence();
      case PartitionStatus.Reading reading -> reading.applied().sequence();
    };
  }
}
