package dev.baton.controller.traffic;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.controller.environment.EnvironmentRegistry;
import dev.baton.log.map.FencedLog;
import dev.baton.log.map.PartitionMap;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.registry.Environment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Removes a former map once each of its partitions has been fenced for one deduplication window of
 * its own log time, so that batches no longer pay for lookups. A new leader starts to count again.
 * One thread calls it.
 */
final class MapPruner {
  static final long INTERVAL_MS = 30_000;
  private static final long FENCE_TIMEOUT_MS = 5_000;

  private record Fence(int environmentId, long mapVersion, int partition) {}

  private final EnvironmentRegistry registry;
  private final FencedLog log;
  private final Map<Fence, Long> firstLogTimesMs = new HashMap<>();

  MapPruner(EnvironmentRegistry registry, FencedLog log) {
    this.registry = registry;
    this.log = log;
  }

  void pruneMaps(List<Environment> environments) {
    Map<Fence, CompletableFuture<Long>> logTimesMs = new HashMap<>();
    for (Environment environment : environments) {
      PartitionMap map = environment.resolveMap();
      map.formerMaps().stream()
          .flatMap(former -> streamFences(environment, former))
          .forEach(fence ->
              logTimesMs.put(
                  fence,
                  log.raiseFence(
                      fence.partition(), environment.id(), map.version(), FENCE_TIMEOUT_MS)));
    }
    firstLogTimesMs.keySet().retainAll(logTimesMs.keySet());
    Set<Fence> expiredFences = new HashSet<>();
    logTimesMs.forEach((fence, reply) -> {
      Long logTimeMs = reply.exceptionally(_ -> null).join();
      if (logTimeMs != null
          && logTimeMs - firstLogTimesMs.merge(fence, logTimeMs, Math::min)
              >= WriterLimits.DEFAULT.deduplicationWindowMs()) {
        expiredFences.add(fence);
      }
    });
    for (Environment environment : environments) {
      List<PartitionMap.Former> expired =
          environment.resolveMap().formerMaps().stream()
              .filter(former -> streamFences(environment, former).allMatch(expiredFences::contains))
              .toList();
      if (!expired.isEmpty()) {
        removeFormerMaps(environment, expired);
      }
    }
  }

  private void removeFormerMaps(Environment environment, List<PartitionMap.Former> expired) {
    try {
      registry.commitUpdate(
          environment, current -> current.withMap(current.resolveMap().removeFormerMaps(expired)));
    } catch (BatonException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  private static Stream<Fence> streamFences(Environment environment, PartitionMap.Former former) {
    return former.partitions().stream()
        .map(partition -> new Fence(environment.id(), former.endVersion(), partition));
  }
}
