package dev.baton.testing.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Seeded batches, queries and rules that approach the documented limits. */
record ExtremeInputs(RandomGenerator random) {
  private static final int MAX_CLAUSE_COUNT = 100;

  /** The body of {@code /1/batch}, compressed with zstd. */
  record Batch(int eventCount, byte[] body) {}

  /** A request to a query node, which is a {@code GET} if it has no body. */
  record Request(String path, Map<String, Object> body) {}

  /** Returns more events than an ingest node with the smallest heap accepts in one request. */
  static Batch createLargestBatch() {
    return createBatch(3_000_000, row -> "\"v\":" + row % 10);
  }

  /**
   * Returns one batch that is extreme in each of its dimensions, within the limits of the smallest
   * ingest heap, in a random order.
   */
  List<Batch> generateBatches() {
    String longText = generateText(900_000);
    List<Batch> batches =
        new ArrayList<>(
            List.of(
                createBatch(2_000_000, row -> "\"v\":" + row % 10),
                createBatch(60, _ -> "\"nested\":{\"id\":\"" + generateText(1_000_000) + "\"}"),
                createBatch(
                    500_000, row -> "\"id\":%d,\"v\":%d.5".formatted(random.nextLong(), row)),
                createBatch(
                    120,
                    row ->
                        IntStream.range(0, 1999)
                            .mapToObj(field -> "\"f" + (row * 1999 + field) + "\":1")
                            .collect(Collectors.joining(","))),
                createBatch(60, _ -> "\"id\":\"" + generateText(1_000_000) + "\""),
                createBatch(60, row -> "\"id\":\"" + longText + "\",\"v\":" + row),
                createBatch(
                    200_000,
                    row ->
                        "\"nested\":{\"id\":\"%s\",\"f%d\":1}".formatted(generateText(100), row))));
    for (int index = 0; index < 40; index++) {
      batches.add(
          createBatch(
              10_000,
              row ->
                  "\"id\":\"%s\",\"v\":%s,\"f%d\":1"
                      .formatted(
                          generateText(32),
                          Math.scalb(random.nextDouble(), random.nextInt(-900, 900)),
                          row % MAX_CLAUSE_COUNT)));
    }
    Collections.shuffle(batches, random);
    return batches;
  }

  /** A query with slow filters rarely runs long enough to fill its memory. */
  Request generateQuery(boolean allowsSlowFilters) {
    return switch (random.nextInt(10)) {
      case 0 ->
          new Request(
              pickOne("/1/columns/__all__", "/1/datasets", "/1/events?partition=0&limit=10000"),
              null);
      case 1 ->
          new Request(
              "/1/search/__all__",
              Map.of("limit", 1000, "filters", generateFilters(allowsSlowFilters)));
      default ->
          new Request(
              "/1/query/__all__",
              Map.of(
                  "calculations",
                  generateCalculations(),
                  "filters",
                  generateFilters(allowsSlowFilters),
                  "breakdowns",
                  pickOne(
                      List.of("id"),
                      List.of("v", "id"),
                      List.of("nested.id"),
                      listClauses(index -> "f" + index)),
                  "time_range",
                  1000,
                  "granularity",
                  pickOne(1, 1000)));
    };
  }

  Request generateRule(String name) {
    List<?> filters = listClauses(_ -> createFilter("v", "!=", random.nextInt()));
    if (random.nextInt(3) == 0) {
      return new Request(
          "/1/slos/__all__",
          Map.of(
              "name",
              name,
              "good_filters",
              filters,
              "target_per_million",
              999_000,
              "time_period_days",
              30,
              "frequency",
              1,
              "burn_alerts",
              IntStream.rangeClosed(1, 10)
                  .mapToObj(minutes ->
                      Map.of("alert_type", "exhaustion_time", "exhaustion_minutes", minutes))
                  .toList()));
    }
    Map<String, String> calculation =
        Map.of(
            "op",
            pickOne("P99", "COUNT_DISTINCT", "SUM"),
            "column",
            pickOne("v", "id", "nested.id"));
    return new Request(
        "/1/triggers/__all__",
        Map.of(
            "name",
            name,
            "frequency",
            1,
            "threshold",
            Map.of("op", ">", "value", 0),
            "query",
            Map.of("calculations", List.of(calculation), "filters", filters)));
  }

  private List<?> generateCalculations() {
    String op = pickOne("COUNT_DISTINCT", "P99", "HEATMAP", "SUM");
    return random.nextBoolean()
        ? List.of(Map.of("op", op, "column", "v"))
        : listClauses(index -> Map.of("op", op, "column", "f" + index));
  }

  private List<?> generateFilters(boolean allowsSlowFilters) {
    return switch (random.nextInt(allowsSlowFilters ? 0 : 3, 8)) {
      case 0 -> listClauses(index -> createFilter("v", "does-not-contain", "x" + index));
      case 1 ->
          listClauses(
              _ -> createFilter("id", "not-in", random.ints(10_000, 0, 1000).boxed().toList()));
      case 2 ->
          listClauses(index -> createFilter("id", "does-not-match", "[0-9a-f]{1,500}x" + index));
      case 3 -> List.of(createFilter("id", "starts-with", generateText(1)));
      default -> List.of();
    };
  }

  private static Map<String, Object> createFilter(String column, String op, Object value) {
    return Map.of("column", column, "op", op, "value", value);
  }

  private static <T> List<T> listClauses(IntFunction<T> clause) {
    return IntStream.range(0, MAX_CLAUSE_COUNT).mapToObj(clause).toList();
  }

  private static Batch createBatch(int eventCount, IntFunction<String> fields) {
    StringBuilder json = new StringBuilder();
    for (int row = 0; row < eventCount; row++) {
      json.append(row == 0 ? '[' : ',')
          .append("{\"data\":{")
          .append(fields.apply(row))
          .append("}}");
    }
    return new Batch(eventCount, Zstd.compress(json.append(']').toString().getBytes(UTF_8), 1));
  }

  private String generateText(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).substring(0, length);
  }

  @SafeVarargs
  private <T> T pickOne(T... values) {
    return values[random.nextInt(values.length)];
  }
}
