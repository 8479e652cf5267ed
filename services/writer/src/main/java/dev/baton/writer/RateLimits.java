package dev.baton.writer;

import dev.baton.common.EventLoop;
import dev.baton.log.Batch;
import dev.baton.logclient.protocol.UsageMethods;
import dev.baton.logclient.protocol.UsageMethods.Flow;
import dev.baton.logclient.protocol.UsageMethods.Throttle;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Environment;
import dev.baton.node.NodeCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the quotas of environments and the leader's throttles. Batch IDs spread an environment
 * evenly over its partitions, so each writer enforces an equal share of a quota, wherever clients
 * connect. Confined to the host's loop, except {@link #listConditions}.
 */
final class RateLimits {
  private static final long THROTTLE_TIMEOUT_MS = 5_000;

  private record Throttles(Map<Flow, Long> maxLoads, long expiryMs) {}

  private final EventLoop loop;
  private final TableCache<Environment> environments;
  private final TrafficMeter meter;
  private final Map<Flow, TokenBucket> quotaBuckets = new HashMap<>();
  private final Map<Flow, TokenBucket> throttleBuckets = new HashMap<>();
  private volatile Throttles throttles = new Throttles(Map.of(), 0);

  RateLimits(EventLoop loop, TableCache<Environment> environments, TrafficMeter meter) {
    this.loop = loop;
    this.environments = environments;
    this.meter = meter;
  }

  /** Returns why a new {@code batch} is refused, or null. */
  @Nullable String findRefusal(int partition, Batch batch) {
    Flow flow = new Flow(partition, batch.environmentId());
    long nowMs = loop.monotonicMs();
    Environment environment = environments.getValue(flow.environmentId()).orElse(null);
    Long quota = environment == null ? null : environment.resolveIngestion().maxEventsPerSecond();
    if (environment == null || quota == null) {
      quotaBuckets.remove(flow);
    } else if (!quotaBuckets
        .computeIfAbsent(flow, _ -> new TokenBucket())
        .hasTokens((double) quota / environment.resolveMap().writePartitions().size(), nowMs)) {
      return "the environment exceeds its max_events_per_second of " + quota;
    }
    Long maxLoad = getMaxLoads(nowMs).get(flow);
    if (maxLoad == null) {
      throttleBuckets.remove(flow);
    } else if (!throttleBuckets
        .computeIfAbsent(flow, _ -> new TokenBucket())
        .hasTokens(maxLoad.doubleValue(), nowMs)) {
      meter.getCounts(flow, nowMs).throttledLoad += UsageMethods.measureLoad(batch);
      return "the environment sends more than the replicas of partition " + partition + " can read";
    }
    return null;
  }

  /** Charges a batch that the writer has accepted. */
  void chargeBatch(int partition, Batch batch) {
    Flow flow = new Flow(partition, batch.environmentId());
    long load = UsageMethods.measureLoad(batch);
    Optional.ofNullable(quotaBuckets.get(flow))
        .ifPresent(bucket -> bucket.takeTokens(batch.eventCount()));
    Optional.ofNullable(throttleBuckets.get(flow)).ifPresent(bucket -> bucket.takeTokens(load));
    TrafficMeter.Counts counts = meter.getCounts(flow, loop.monotonicMs());
    counts.eventCount += batch.eventCount();
    counts.byteCount += batch.payload().length;
    counts.acceptedLoad += load;
  }

  void replaceThrottles(List<Throttle> replacements) {
    long nowMs = loop.monotonicMs();
    throttles =
        new Throttles(
            replacements.stream().collect(Collectors.toMap(Throttle::flow, Throttle::maxLoad)),
            nowMs + THROTTLE_TIMEOUT_MS);
    throttleBuckets.keySet().retainAll(throttles.maxLoads().keySet());
    quotaBuckets.values().removeIf(bucket -> bucket.isFull(nowMs));
  }

  List<NodeCondition> listConditions() {
    return getMaxLoads(loop.monotonicMs()).entrySet().stream()
        .map(throttle -> describeThrottle(throttle.getKey(), throttle.getValue()))
        .toList();
  }

  private NodeCondition describeThrottle(Flow flow, long maxLoad) {
    String name =
        environments
            .getValue(flow.environmentId())
            .map(Environment::name)
            .orElse(Integer.toString(flow.environmentId()));
    return new NodeCondition(
        NodeCondition.Kind.DEGRADED,
        "environment \"%s\" overloads the replicas of partition %d, and is throttled to about %d events/s there; give it more partitions or a quota, or add query nodes"
            .formatted(name, flow.partition(), maxLoad));
  }

  private Map<Flow, Long> getMaxLoads(long nowMs) {
    Throttles current = throttles;
    return nowMs < current.expiryMs() ? current.maxLoads() : Map.of();
  }
}
