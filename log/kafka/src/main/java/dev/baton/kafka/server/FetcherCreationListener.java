package dev.baton.kafka.server;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;

/**
 * Runs {@code action} on the thread that creates a replica fetcher, before the fetcher starts.
 * Kafka has no other callback between the load of a follower's log and its first fetch, but a
 * fetcher's constructor registers the metrics of its connection.
 */
record FetcherCreationListener(Runnable action) implements MetricsReporter {
  @Override
  public void metricChange(KafkaMetric metric) {
    if (metric.metricName().group().equals("replica-fetcher-metrics")
        && metric.metricName().name().equals("connection-count")) {
      action.run();
    }
  }

  @Override
  public void init(List<KafkaMetric> metrics) {}

  @Override
  public void metricRemoval(KafkaMetric metric) {}

  @Override
  public void configure(Map<String, ?> configuration) {}

  @Override
  public void close() {}
}
