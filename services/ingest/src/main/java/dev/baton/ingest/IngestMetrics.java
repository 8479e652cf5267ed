package dev.baton.ingest;

import dev.baton.log.Batch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The meters of one protocol. Thread-safe. */
final class IngestMetrics {
  private final MeterRegistry registry;
  private final String protocol;
  private final Counter events;
  private final Counter rejectedEvents;
  private final Counter receivedBytes;
  private final Counter blockBytes;
  private final Timer ackLatency;

  IngestMetrics(MeterRegistry registry, String protocol) {
    this.registry = registry;
    this.protocol = protocol;
    events = registry.counter("baton.ingest.events", "protocol", protocol);
    rejectedEvents = registry.counter("baton.ingest.rejected.events", "protocol", protocol);
    receivedBytes = registry.counter("baton.ingest.received.bytes", "protocol", protocol);
    blockBytes = registry.counter("baton.ingest.block.bytes", "protocol", protocol);
    ackLatency =
        Timer.builder("baton.ingest.ack.latency")
            .tag("protocol", protocol)
            .serviceLevelObjectives(
                LongStream.of(5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(registry);
    // An alert on a rate needs the series to exist before the first refusal.
    List.of(429, 503).forEach(this::getRefusalCounter);
  }

  void recordAck(Batch batch, int rejectedCount, int bodyBytes, long latencyMs) {
    rejectedEvents.increment(rejectedCount);
    events.increment(batch.eventCount());
    receivedBytes.increment(bodyBytes);
    blockBytes.increment(batch.payload().length);
    ackLatency.record(latencyMs, TimeUnit.MILLISECONDS);
  }

  void recordRefusal(int status) {
    getRefusalCounter(status).increment();
  }

  private Counter getRefusalCounter(int status) {
    return registry.counter(
        "baton.ingest.refusals", "protocol", protocol, "status", Integer.toString(status));
  }
}
