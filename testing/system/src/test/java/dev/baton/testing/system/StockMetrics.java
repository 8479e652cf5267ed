package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.metrics.Meter;
import io.opentelemetry.exporter.otlp.http.metrics.OtlpHttpMetricExporter;
import io.opentelemetry.sdk.metrics.Aggregation;
import io.opentelemetry.sdk.metrics.InstrumentSelector;
import io.opentelemetry.sdk.metrics.SdkMeterProvider;
import io.opentelemetry.sdk.metrics.View;
import io.opentelemetry.sdk.metrics.export.AggregationTemporalitySelector;
import io.opentelemetry.sdk.metrics.export.MetricExporter;
import io.opentelemetry.sdk.metrics.export.PeriodicMetricReader;
import io.opentelemetry.sdk.resources.Resource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * A service that runs twice. Each time it counts 600 orders on two routes, records the values 1 to
 * 600 in both types of histogram, and exports after every 100.
 */
final class StockMetrics {
  static final List<String> DATASETS =
      List.of("java-cumulative", "java-delta", "node-cumulative", "node-delta");

  private static final int VALUE_COUNT = 600;
  private static final int TOTAL_COUNT = 2 * VALUE_COUNT;

  private StockMetrics() {}

  static void sendWithJavaSdk(String url, String key) {
    for (int run = 0; run < 2; run++) {
      runProcess(url, key, "java-cumulative", AggregationTemporalitySelector.alwaysCumulative());
      runProcess(url, key, "java-delta", AggregationTemporalitySelector.deltaPreferred());
    }
  }

  static void assertAnswers(ApiClient queries, String dataset) {
    BiFunction<String, String, JsonNode> calculate =
        (op, column) ->
            queries
                .post(
                    "/1/query/" + dataset,
                    Map.of(
                        "calculations",
                        List.of(Map.of("op", op, "column", column)),
                        "time_range",
                        1200))
                .at("/results/0/data")
                .required(op + "(" + column + ")");
    assertThat(calculate.apply("SUM", "orders").asLong()).as(dataset).isEqualTo(TOTAL_COUNT);
    assertThat(calculate.apply("RATE_SUM", "orders").asDouble()).isCloseTo(1, withinPercentage(1));
    for (String histogram : List.of("explicit", "exponential")) {
      assertThat(calculate.apply("SUM", histogram + ".count").asLong()).isEqualTo(TOTAL_COUNT);
      assertThat(calculate.apply("SUM", histogram + ".sum").asLong())
          .isEqualTo(VALUE_COUNT * (VALUE_COUNT + 1L));
      assertThat(calculate.apply("P50", histogram).asDouble()).isCloseTo(300, withinPercentage(1));
      assertThat(calculate.apply("P99", histogram).asDouble()).isCloseTo(594, withinPercentage(1));
      assertThat(
              calculate.apply("HEATMAP", histogram).findValues("count").stream()
                  .mapToLong(JsonNode::asLong)
                  .sum())
          .isEqualTo(TOTAL_COUNT);
    }
  }

  private static void runProcess(
      String url, String key, String service, AggregationTemporalitySelector temporality) {
    MetricExporter exporter =
        OtlpHttpMetricExporter.builder()
            .setEndpoint(url + "/v1/metrics")
            .addHeader("x-honeycomb-team", key)
            .setAggregationTemporalitySelector(temporality)
            .build();
    try (SdkMeterProvider provider =
        SdkMeterProvider.builder()
            .addResource(Resource.builder().put("service.name", service).build())
            .registerMetricReader(PeriodicMetricReader.create(exporter))
            .registerView(
                InstrumentSelector.builder().setName("exponential").build(),
                View.builder()
                    .setAggregation(Aggregation.base2ExponentialBucketHistogram())
                    .build())
            .build()) {
      Meter meter = provider.get("test");
      for (int value = 1; value <= VALUE_COUNT; value++) {
        Attributes attributes = Attributes.builder().put("route", "/" + value % 2).build();
        meter.counterBuilder("orders").build().add(1, attributes);
        meter.histogramBuilder("explicit").build().record(value, attributes);
        meter.histogramBuilder("exponential").build().record(value, attributes);
        if (value % 100 == 0) {
          assertThat(provider.forceFlush().join(1, TimeUnit.MINUTES).isSuccess()).isTrue();
        }
      }
    }
  }
}
