package dev.baton.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The metrics SDK of one process. It records values, and exports them with the fields that ingest
 * stores: as the counter {@code orders}, and the histograms {@code explicit} and {@code
 * exponential}.
 */
final class SimulatedExporter {
  static final List<Double> BOUNDS = List.of(0.0, 5.0, 10.0, 25.0, 50.0, 100.0, 250.0);

  private final String host;
  private final boolean isDelta;
  private final Map<String, List<Double>> valuesByRoute = new TreeMap<>();
  private long startNs;

  /** {@code startNs} is 0 for a client that reports no start time. */
  SimulatedExporter(String host, boolean isDelta, long startNs) {
    this.host = host;
    this.isDelta = isDelta;
    this.startNs = startNs;
  }

  void recordValue(String route, double value) {
    valuesByRoute.computeIfAbsent(route, _ -> new ArrayList<>()).add(value);
  }

  List<TestEvent> exportPoints(long timeNs) {
    List<TestEvent> points = new ArrayList<>();
    valuesByRoute.forEach((route, values) -> {
      for (Map<String, Object> fields :
          List.of(describeCounter(values), describeExplicit(values), describeExponential(values))) {
        fields.putAll(
            Map.of(
                "meta.signal_type",
                "metric",
                "metric.temporality",
                isDelta ? "delta" : "cumulative",
                "host",
                host,
                "route",
                route,
                "metric.exemplars",
                toTree(List.of(Map.of("time_unix_nano", timeNs)))));
        if (startNs != 0) {
          fields.put("metric.start_time_unix_nano", startNs);
        }
        points.add(new TestEvent("shop", timeNs, 1, fields));
      }
    });
    if (isDelta) {
      valuesByRoute.clear();
      startNs = timeNs;
    }
    return points;
  }

  private static Map<String, Object> describeCounter(List<Double> values) {
    return new HashMap<>(
        Map.of(
            "metric.name",
            "orders",
            "metric.type",
            "sum",
            "metric.monotonic",
            true,
            "orders",
            (long) values.size()));
  }

  private static Map<String, Object> describeExplicit(List<Double> values) {
    long[] counts = new long[BOUNDS.size() + 1];
    values.forEach(value -> counts[(int) BOUNDS.stream().filter(bound -> bound < value).count()]++);
    Map<String, Object> fields = describeHistogram("explicit", "histogram", values);
    fields.put("explicit.bucket_counts", toTree(counts));
    fields.put("explicit.explicit_bounds", toTree(BOUNDS));
    return fields;
  }

  /** The scale falls as values arrive. */
  private static Map<String, Object> describeExponential(List<Double> values) {
    int scale = Math.max(1, 5 - values.size() / 20);
    Map<String, Object> fields = describeHistogram("exponential", "exponential_histogram", values);
    fields.put("exponential.scale", (long) scale);
    fields.put("exponential.zero_count", values.stream().filter(value -> value == 0).count());
    Map.of("exponential.positive", 1, "exponential.negative", -1)
        .forEach((field, sign) -> {
          int[] indexes =
              values.stream()
                  .filter(value -> value * sign > 0)
                  .mapToInt(value ->
                      (int) Math.ceil(Math.scalb(Math.log(value * sign) / Math.log(2), scale)) - 1)
                  .sorted()
                  .toArray();
          if (indexes.length > 0) {
            long[] counts = new long[indexes[indexes.length - 1] - indexes[0] + 1];
            Arrays.stream(indexes).forEach(index -> counts[index - indexes[0]]++);
            fields.put(field, toTree(Map.of("offset", indexes[0], "bucket_counts", counts)));
          }
        });
    return fields;
  }

  private static Map<String, Object> describeHistogram(
      String name, String type, List<Double> values) {
    return new HashMap<>(
        Map.of(
            "metric.name",
            name,
            "metric.type",
            type,
            name + ".count",
            (long) values.size(),
            name + ".sum",
            values.stream().mapToDouble(value -> value).sum(),
            name + ".min",
            Collections.min(values),
            name + ".max",
            Collections.max(values)));
  }

  private static JsonNode toTree(Object value) {
    return Json.MAPPER.valueToTree(value);
  }
}
