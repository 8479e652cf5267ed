package dev.baton.controller.status;

import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.log.route.Route;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.node.PartitionStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A registered consumer in a reply.
 *
 * @param lagEventCount the confirmed events of its data partitions that it has not processed
 * @param stalenessMs that of its stalest running reader; users' consumers do not report it
 * @param waitingFor by failed log cluster, the partitions that have continued, and of whose ended
 *     segments it needs one there
 */
public record ConsumerView(
    String id,
    ConsumerProgress.Kind kind,
    String name,
    int partitionCount,
    long lagEventCount,
    @Nullable Long stalenessMs,
    Map<String, List<Integer>> waitingFor) {
  public static ConsumerView of(ConsumerProgress consumer, ClusterSnapshot snapshot) {
    String key = consumer.key();
    long lagEventCount = 0;
    List<Long> stalenessesMs = new ArrayList<>();
    for (Map.Entry<Integer, PartitionProgress> entry : consumer.partitions().entrySet()) {
      Optional<PartitionStatus.Reading> reader = snapshot.findReader(entry.getKey(), key);
      reader
          .filter(ConsumerView::hasReachedTail)
          .ifPresent(reading -> stalenessesMs.add(reading.stalenessMs()));
      if (snapshot.isDataPartition(entry.getKey())) {
        lagEventCount +=
            Math.max(
                0,
                findEndSequence(entry.getKey(), snapshot)
                    - reader
                        .map(PartitionStatus.Reading::applied)
                        .orElse(entry.getValue().checkpoint())
                        .sequence());
      }
    }
    return new ConsumerView(
        key,
        consumer.kind(),
        consumer.name(),
        consumer.partitions().size(),
        lagEventCount,
        stalenessesMs.isEmpty() ? null : Collections.max(stalenessesMs),
        findBlockedPartitions(consumer, snapshot));
  }

  /** Without a writer, the furthest replica shows how far the partition is confirmed. */
  private static long findEndSequence(int partition, ClusterSnapshot snapshot) {
    PartitionStatus.Writing writer = snapshot.writers().get(partition);
    return writer != null
        ? writer.confirmed().sequence()
        : snapshot.listReplicas(partition).stream()
            .mapToLong(replica -> replica.applied().sequence())
            .max()
            .orElse(0);
  }

  private static Map<String, List<Integer>> findBlockedPartitions(
      ConsumerProgress consumer, ClusterSnapshot snapshot) {
    Map<String, List<Integer>> blocked = new TreeMap<>();
    for (String failed :
        snapshot.listFailedLogClusters().stream().filter(snapshot::areRecordsThreatened).toList()) {
      consumer
          .partitions()
          .forEach((partition, progress) -> {
            Route route = snapshot.routes().get(partition);
            if (route != null
                && (!route.currentSegment().logCluster().equals(failed)
                    || snapshot.writers().containsKey(partition))
                && route.segments().stream()
                    .anyMatch(segment ->
                        segment.end() != null
                            && segment.needsCluster(failed, progress.checkpoint().position()))) {
              blocked.computeIfAbsent(failed, _ -> new ArrayList<>()).add(partition);
            }
          });
    }
    return blocked;
  }

  /** Until then a reader's staleness is a sentinel, not a duration. */
  static boolean hasReachedTail(PartitionStatus.Reading reader) {
    return reader.stalenessMs() < Integer.MAX_VALUE;
  }
}
