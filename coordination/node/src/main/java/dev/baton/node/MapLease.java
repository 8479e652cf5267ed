package dev.baton.node;

import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.common.ThreadEventLoop;
import dev.baton.log.map.FencedLog;
import dev.baton.log.map.PartitionMap;
import dev.baton.metadata.registry.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Tells a query's coordinator whether it knows every partition that has an environment's events.
 *
 * <p>A partition takes no batch until each query node has loaded it, or {@link #DURATION_MS} have
 * passed. So a cache that was refreshed within that time is sufficient. Without controllers, the
 * writers decide: a batch reaches an unknown partition only after a known one has been fenced.
 * Thread-safe and blocking.
 */
public final class MapLease {
  public static final long DURATION_MS = 2_000;
  public static final long RENEWAL_INTERVAL_MS = 500;

  /** Outlasts a takeover. */
  private static final long CONFIRMATION_TIMEOUT_MS = 5_000;

  /** The newest cached entry, and whether its partitions are known to be complete. */
  public record Confirmation(Environment environment, boolean isComplete) {}

  private final Supplier<CompletableFuture<Void>> refreshCaches;
  private final BiFunction<Environment, Long, Environment> reloadEnvironment;
  private final FencedLog log;
  private final FeatureGate features;
  private volatile long expiryMs = Long.MIN_VALUE;

  /** {@code reloadEnvironment} acts as {@link PartitionMaps#reloadEnvironment} does. */
  public MapLease(
      Supplier<CompletableFuture<Void>> refreshCaches,
      BiFunction<Environment, Long, Environment> reloadEnvironment,
      FencedLog log,
      FeatureGate features) {
    this.refreshCaches = refreshCaches;
    this.reloadEnvironment = reloadEnvironment;
    this.log = log;
    this.features = features;
  }

  public boolean isRequired() {
    return features.isEnabled(Feature.PARTITION_MAPS);
  }

  public void renewLease() {
    long startMs = ThreadEventLoop.readMonotonicMs();
    Futures.awaitResult(refreshCaches.get());
    expiryMs = startMs + DURATION_MS;
  }

  public Confirmation confirmPartitions(Environment environment) {
    long startMs = ThreadEventLoop.readMonotonicMs();
    long deadlineMs = startMs + CONFIRMATION_TIMEOUT_MS;
    while (isRequired() && expiryMs <= startMs) {
      Environment cached = reloadEnvironment.apply(environment, PartitionMap.NO_VERSION);
      long timeoutMs = deadlineMs - ThreadEventLoop.readMonotonicMs();
      if (timeoutMs <= 0) {
        return new Confirmation(cached, false);
      }
      PartitionMap map = cached.resolveMap();
      CompletableFuture<List<Long>> fences =
          Futures.collectAll(
              map.writePartitions().stream()
                  .map(
                      partition -> log.raiseFence(partition, cached.id(), map.version(), timeoutMs))
                  .toList());
      Polling.waitUntil(
          timeoutMs,
          () ->
              fences.state() == Future.State.SUCCESS
                  || expiryMs > startMs
                  || !reloadEnvironment
                      .apply(
                          cached,
                          fences.isCompletedExceptionally()
                              ? map.version()
                              : PartitionMap.NO_VERSION)
                      .equals(cached));
      if (fences.state() == Future.State.SUCCESS) {
        break;
      }
    }
    return new Confirmation(reloadEnvironment.apply(environment, PartitionMap.NO_VERSION), true);
  }
}
