package dev.baton.controller.switching;

import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.controller.cluster.PartitionLists;
import dev.baton.log.route.Route;
import dev.baton.metadata.registry.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a switch that never changes.
 *
 * @param sources the log cluster from which each partition starts, system partitions included
 */
public record SwitchPlan(
    String target, SortedMap<Integer, String> sources, int maxWaveSize, long waveIntervalMs) {
  private static final int DEFAULT_MAX_WAVE_SIZE = 32;

  /** Plans {@code request}. The system partitions follow the last data partition to the target. */
  static SwitchPlan of(
      SwitchRequest request, ClusterSettings settings, Map<Integer, Route> routes) {
    if (routes.size() < settings.totalPartitionCount()) {
      throw new UnavailableException("some partitions have no writer yet");
    }
    SortedMap<Integer, String> sources = new TreeMap<>();
    routes.forEach(
        (partition, route) -> sources.put(partition, route.currentSegment().logCluster()));
    sources.values().removeIf(request.target()::equals);
    if (request.partitions() != null) {
      Set<Integer> requested =
          Set.copyOf(
              PartitionLists.validatePartitions(request.partitions(), settings.partitionCount()));
      if (!requested.containsAll(sources.headMap(settings.partitionCount()).keySet())) {
        sources.keySet().retainAll(requested);
      }
    }
    if (sources.isEmpty()) {
      throw new ConflictException(
          "the partitions are already on target \"" + request.target() + "\"");
    }
    return new SwitchPlan(
        request.target(),
        sources,
        Objects.requireNonNullElse(request.maxWaveSize(), DEFAULT_MAX_WAVE_SIZE),
        request.waveIntervalMs());
  }

  public List<Integer> listDataPartitions(ClusterSettings settings) {
    return List.copyOf(sources.headMap(settings.partitionCount()).keySet());
  }

  /** Returns the data partitions of this plan that are on the target. */
  List<Integer> listMovedPartitions(ClusterSettings settings, Map<Integer, Route> routes) {
    return listDataPartitions(settings).stream()
        .filter(partition -> isOnTarget(routes.get(partition)))
        .toList();
  }

  boolean isOnTarget(@Nullable Route route) {
    return route != null && route.currentSegment().logCluster().equals(target);
  }
}
