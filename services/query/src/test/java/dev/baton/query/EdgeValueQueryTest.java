package dev.baton.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.baton.block.BlockBuilder;
import dev.baton.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values at the edges of what ingest accepts. */
final class EdgeValueQueryTest {
  private static final String ALL_TIMES = "'start_time': 0, 'end_time': 253402300800";

  private final TestQueryCluster cluster = new TestQueryCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatedKeyInAnotherFieldDoesNotHideAFieldWithARelationalPrefix() {
    appendEvents(List.of(Map.of("parent.id", 1L, "context", CharBuffer.wrap("{\"a\":1,\"a\":2}"))));

    assertThat(countEvents("parent.id", "=", 1)).isEqualTo(1);
  }

  @Test
  void nullDoesNotHideADerivedField() {
    JsonNode http = Json.MAPPER.createObjectNode().put("status", 503);
    appendEvents(
        List.of(
            Map.of(
                "severity",
                NullNode.instance,
                "severity_text",
                "ERROR",
                "http.status",
                NullNode.instance,
                "http",
                http),
            Map.of(
                "severity",
                NullNode.instance,
                "http.status",
                Json.MAPPER.createArrayNode().add(200),
                "http",
                http)));

    assertThat(countEvents("severity", "=", "'error'")).isEqualTo(1);
    assertThat(countEvents("severity", "does-not-exist", 0)).isEqualTo(1);
    assertThat(countEvents("http.status", "=", 503)).isEqualTo(1);
    assertThat(countEvents("http.status", "=", 200)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"<, 1", "<=, 2", ">, 2", ">=, 3"})
  void comparesUnsigned64BitIntegersExactly(String op, int expectedCount) {
    appendEvents(
        Stream.<Object>of(
                "18446744073709551613", "18446744073709551614", "18446744073709551615", 0x1p64)
            .map(id -> Map.of("id", id))
            .toList());

    assertThat(countEvents("id", op, "18446744073709551614")).isEqualTo(expectedCount);
  }

  /** The larger block has a Bloom filter. */
  @ParameterizedTest
  @ValueSource(ints = {2, 1000, 1001})
  void findsATraceIdThatIsStoredInMixedCase(int eventCount) {
    appendEvents(
        IntStream.range(0, eventCount)
            .mapToObj(id -> Map.<String, Object>of("trace.trace_id", "5dAc%028x".formatted(id)))
            .toList());

    assertThat(countEvents("trace.trace_id", "=", "'5dac%028x'".formatted(1))).isEqualTo(1);
    assertThat(countEvents("trace.trace_id", "=", "'5DAC0000-0000-0000-0000-000000000001'"))
        .isEqualTo(1);
  }

  @Test
  void findsAMixedCaseIdDespiteTheBloomFilterOfAnEarlierRelease() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("mixed-case-ids-level-3.block")) {
      byte[] block = input.readAllBytes();
      cluster.nodes.forEach(node -> node.appendBlock(1, TestQueryCluster.ENVIRONMENT, block));
    }

    assertThat(countEvents("trace.trace_id", "=", "'5dac%028x'".formatted(1))).isEqualTo(1);
  }

  @Test
  void loneSurrogateDoesNotMatchAQuestionMark() {
    appendEvents(List.of(Map.of("text", "?")));

    assertThat(countEvents("text", "=", "'\\ud83d'")).isZero();
  }

  @Test
  void ordersTimesAfter2262() {
    appendTimes(1, "3000", "2500", "2400", "2300");
    appendTimes(2, "2600");

    JsonNode newest =
        cluster.sendRequest(
            "/1/search/{dataset}", Map.of("dataset", "api"), "{'limit': 2, " + ALL_TIMES + "}");

    assertThat(newest.findValuesAsText("time"))
        .containsExactly("3000-01-01T00:00:00Z", "2600-01-01T00:00:00Z");
    assertThat(cluster.sendRequest("/1/datasets", Map.of(), "").findValuesAsText("last_event_time"))
        .containsExactly("3000-01-01T00:00:00Z");
  }

  @Test
  void ordersGroupsByCodePoint() {
    appendEvents(List.of(Map.of("text", "😀"), Map.of("text", "ｚ")));

    JsonNode answer =
        cluster.runQuery(
            "api", "{'breakdowns': ['text'], 'orders': [{'column': 'text'}], " + ALL_TIMES + "}");

    assertThat(answer.findValuesAsText("text")).containsExactly("ｚ", "😀");
  }

  private void appendTimes(int partition, String... years) {
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset("api".getBytes(UTF_8), 0, 3);
    for (String year : years) {
      builder.beginRow();
      builder.setTime(Instant.parse(year + "-01-01T00:00:00Z"));
      builder.endRow();
    }
    byte[] block = builder.build();
    cluster.nodes.forEach(node -> node.appendBlock(partition, TestQueryCluster.ENVIRONMENT, block));
  }

  private void appendEvents(List<Map<String, Object>> events) {
    cluster.appendEvents(
        1,
        TestQueryCluster.ENVIRONMENT,
        events.stream().map(fields -> new TestEvent("api", 0, 1, fields)).toList());
  }

  private long countEvents(String column, String op, Object valueJson) {
    String spec =
        "{'filters': [{'column': '%s', 'op': '%s', 'value': %s}], %s}"
            .formatted(column, op, valueJson, ALL_TIMES);
    return cluster.runQuery("__all__", spec).at("/results/0/data/COUNT").asLong();
  }
}
