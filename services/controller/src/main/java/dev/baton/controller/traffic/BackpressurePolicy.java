package dev.baton.controller.traffic;

import dev.baton.logclient.protocol.UsageMethods.FlowLoad;
import dev.baton.logclient.protocol.UsageMethods.Throttle;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Throttles the environment that dominates a partition whose replicas all fall behind, before the
 * queries of its other environments fail. Not thread-safe.
 */
final class BackpressurePolicy {
  private static final long START_STALENESS_MS = 3_000;
  private static final long END_STALENESS_MS = 1_500;
  private static final long STEP_INTERVAL_MS = 1_500;

  /** A replica that cannot read this load has a fault of its own. */
  private static final long MIN_RESPONSIBLE_LOAD = 5_000;

  private static final long MIN_LOAD_LIMIT = 1_000;

  private record Step(long timeMs, long stalenessMs, @Nullable Throttle throttle) {}

  private Map<Integer, Step> stepsByPartition = Map.of();

  /**
   * {@code stalenessByPartition} is that of the freshest replica, where all have events left to
   * read.
   */
  List<Throttle> planThrottles(
      Map<Integer, Long> stalenessByPartition, List<FlowLoad> loads, long nowMs) {
    Map<Integer, Step> steps = new TreeMap<>();
    stalenessByPartition.forEach((partition, stalenessMs) -> {
      Step previous = stepsByPartition.get(partition);
      if (previous == null) {
        if (stalenessMs >= START_STALENESS_MS) {
          steps.put(partition, new Step(nowMs, stalenessMs, null));
        }
      } else if (stalenessMs > END_STALENESS_MS) {
        steps.put(
            partition,
            nowMs - previous.timeMs() < STEP_INTERVAL_MS
                ? previous
                : new Step(
                    nowMs,
                    stalenessMs,
                    stalenessMs > Math.max(START_STALENESS_MS, previous.stalenessMs())
                        ? tightenThrottle(partition, previous.throttle(), loads)
                        : previous.throttle()));
      }
    });
    stepsByPartition = steps;
    return steps.values().stream().map(Step::throttle).filter(Objects::nonNull).toList();
  }

  private static @Nullable Throttle tightenThrottle(
      int partition, @Nullable Throttle current, List<FlowLoad> loads) {
    List<FlowLoad> flows =
        loads.stream().filter(load -> load.flow().partition() == partition).toList();
    long totalLoad = flows.stream().mapToLong(FlowLoad::offeredLoad).sum();
    return flows.stream()
        .max(Comparator.comparingLong(FlowLoad::offeredLoad))
        .filter(largest -> largest.offeredLoad() >= Math.max(MIN_RESPONSIBLE_LOAD, totalLoad / 3))
        .map(largest -> {
          long load =
              current != null && current.flow().equals(largest.flow())
                  ? current.maxLoad()
                  : largest.acceptedLoad();
          return new Throttle(largest.flow(), Math.max(MIN_LOAD_LIMIT, load / 2));
        })
        .orElse(current);
  }
}
