package dev.baton.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceTreeTest {
  @Test
  void nestsChildrenUnderTheirParentWhateverTheirTimes() {
    assertThat(
            TraceTree.formatLines(
                List.of(
                    createSpan(0, "early", "b", "0A"),
                    createSpan(1, "root", "a", "0000"),
                    createSpan(2, "late", "c", "a"),
                    createSpan(3, "leaf", "d", "b"))))
        .containsExactly(
            "    +1.000 ms      1.500 ms  root [api]",
            "    +0.000 ms      1.500 ms    early [api]",
            "    +3.000 ms      1.500 ms      leaf [api]",
            "    +2.000 ms      1.500 ms    late [api]");
  }

  @Test
  void printsOrphansCyclesAndRepeatedSpansOnceEach() {
    assertThat(
            TraceTree.formatLines(
                List.of(
                    createSpan(0, "first", "a", "b"),
                    createSpan(1, "second", "b", "a"),
                    createSpan(2, "orphan", "c", "f"),
                    createSpan(2, "orphan", "c", "f"),
                    createSpan(3, "child", "d", "c"))))
        .map(line -> line.replaceFirst(".* ms  ", ""))
        .containsExactly(
            "orphan [api] (no parent)",
            "  child [api]",
            "orphan [api] (no parent)",
            "first [api]",
            "  second [api]");
  }

  @Test
  void printsAChainOfTenThousandSpans() {
    List<JsonNode> spans =
        IntStream.range(0, 10_000)
            .mapToObj(index ->
                createSpan(index, "span", Integer.toString(index + 1), Integer.toString(index)))
            .toList();
    assertThat(TraceTree.formatLines(spans)).hasSameSizeAs(spans);
  }

  private static JsonNode createSpan(long timeMs, String name, String spanId, String parentId) {
    return Json.MAPPER.valueToTree(
        Map.of(
            "time",
            Instant.ofEpochMilli(timeMs).toString(),
            "dataset",
            "api",
            "data",
            Map.of(
                "name",
                name,
                "duration_ms",
                1.5,
                "trace.span_id",
                spanId,
                "trace.parent_id",
                parentId)));
  }
}
