package dev.baton.controller.traffic;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Publishes each measure of usage for its largest environments only. One thread calls it. */
final class UsageMetrics {
  static final long INTERVAL_MS = 10_000;
  static final int MAX_SERIES_PER_GAUGE = 20;

  /**
   * Collecting costs the leader, the writers and the replicas in proportion to the environments.
   */
  private static final int ENVIRONMENTS_PER_INTERVAL = 5_000;

  private static final int MAX_INTERVAL_COUNT = 6;

  private record Measure(MultiGauge gauge, ToDoubleFunction<UsageView> getValue) {}

  private final List<Measure> measures = new ArrayList<>();
  private long remainingIntervalCount;

  UsageMetrics(MeterRegistry meters) {
    Map.<String, ToDoubleFunction<UsageView>>of(
            "events.per.second",
            UsageView::eventsPerSecond,
            "bytes.per.second",
            view -> (double) view.bytesPerSecond(),
            "acked.events",
            view -> (double) view.ackedEvents(),
            "stored.bytes",
            view -> view.storedBytes() == null ? Double.NaN : view.storedBytes().doubleValue(),
            "refused.requests",
            view -> (double) view.refusedRequests(),
            "query.seconds",
            UsageView::querySeconds)
        .forEach((name, getValue) ->
            measures.add(
                new Measure(MultiGauge.builder("baton.usage." + name).register(meters), getValue)));
  }

  /** Is called every {@link #INTERVAL_MS}, and skips calls after many environments. */
  void updateIfDue(Supplier<List<UsageView>> collectUsage) {
    if (--remainingIntervalCount <= 0) {
      updateGauges(collectUsage.get());
    }
  }

  void updateGauges(List<UsageView> usage) {
    remainingIntervalCount = Math.min(usage.size() / ENVIRONMENTS_PER_INTERVAL, MAX_INTERVAL_COUNT);
    for (Measure measure : measures) {
      measure
          .gauge()
          .register(
              usage.stream()
                  .filter(view -> !Double.isNaN(measure.getValue().applyAsDouble(view)))
                  .sorted(Comparator.comparingDouble(measure.getValue()).reversed())
                  .limit(MAX_SERIES_PER_GAUGE)
                  .<MultiGauge.Row<?>>map(view ->
                      MultiGauge.Row.of(
                          Tags.of("environment", view.name()),
                          measure.getValue().applyAsDouble(view)))
                  .toList(),
              true);
    }
  }
}
