package dev.baton.log.map;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Position;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The fences and log times of one environment's empty partitions. */
public final class FakeFences implements FencedLog {
  public final Map<Integer, Long> fences = new ConcurrentHashMap<>();
  public final Map<Integer, Long> logTimesMs = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Position> appendBatch(
      int partition, Batch batch, long mapVersion, long timeoutMs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Lookup> findBatch(
      int partition,
      int environmentId,
      BatchId id,
      int eventCount,
      long mapVersion,
      long timeoutMs) {
    return fences.merge(partition, mapVersion, Math::max) > mapVersion
        ? CompletableFuture.failedFuture(new StaleMapException())
        : CompletableFuture.completedFuture(
            new Lookup(null, logTimesMs.getOrDefault(partition, 0L)));
  }
}
