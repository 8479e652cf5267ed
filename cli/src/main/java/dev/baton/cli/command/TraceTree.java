package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Formats the events of a trace as an indented tree. */
final class TraceTree {
  private static final String SPAN_ID = "trace.span_id";
  private static final String PARENT_ID = "trace.parent_id";
  private static final int MAX_INDENT_DEPTH = 40;

  private record Row(JsonNode event, int depth) {}

  private TraceTree() {}

  /**
   * Returns exactly one line for each of {@code events}, which are oldest first, also if span IDs
   * repeat or form a cycle. A line has the event's offset from the first, and its duration.
   */
  static List<String> formatLines(List<JsonNode> events) {
    Set<String> spanIds =
        events.stream()
            .map(event -> getId(event, SPAN_ID))
            .filter(id -> !id.isEmpty())
            .collect(Collectors.toSet());
    Map<String, List<JsonNode>> childrenById = new HashMap<>();
    Deque<Row> stack = new ArrayDeque<>();
    for (JsonNode event : events) {
      String parentId = getId(event, PARENT_ID);
      if (spanIds.contains(parentId)) {
        childrenById.computeIfAbsent(parentId, _ -> new ArrayList<>()).add(event);
      } else {
        stack.addLast(new Row(event, 0));
      }
    }
    // No root leads to the spans of a cycle.
    events.forEach(event -> stack.addLast(new Row(event, 0)));

    Set<JsonNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<String> lines = new ArrayList<>();
    while (!stack.isEmpty()) {
      Row row = stack.removeFirst();
      if (visited.add(row.event())) {
        String parentId = getId(row.event(), PARENT_ID);
        boolean isOrphan = !parentId.isEmpty() && !spanIds.contains(parentId);
        lines.add(formatRow(row, getTime(events.getFirst())) + (isOrphan ? " (no parent)" : ""));
        List<JsonNode> children = childrenById.remove(getId(row.event(), SPAN_ID));
        if (children != null) {
          children.reversed().forEach(child -> stack.addFirst(new Row(child, row.depth() + 1)));
        }
      }
    }
    return lines;
  }

  private static String formatRow(Row row, Instant startTime) {
    JsonNode data = row.event().path("data");
    Duration offset = Duration.between(startTime, getTime(row.event()));
    double durationMs = data.path("duration_ms").asDouble(Double.NaN);
    return String.format(
        Locale.ROOT,
        "%+10.3f ms %13s  %s%s [%s]%s",
        offset.toSeconds() * 1e3 + offset.toNanosPart() / 1e6,
        Double.isNaN(durationMs) ? "-" : String.format(Locale.ROOT, "%.3f ms", durationMs),
        "  ".repeat(Math.min(row.depth(), MAX_INDENT_DEPTH)),
        data.path("name").asText(data.path("body").asText("-")),
        row.event().path("dataset").asText(),
        data.path("error").booleanValue() ? " (error)" : "");
  }

  private static Instant getTime(JsonNode event) {
    return Instant.parse(event.path("time").asText());
  }

  /** Ignores case, hyphens and leading zeros in a hexadecimal ID, as filters do. */
  private static String getId(JsonNode event, String field) {
    String id = event.path("data").path(field).asText("");
    return id.matches("[\\p{XDigit}-]*")
        ? id.toLowerCase(Locale.ROOT).replaceAll("^[0-]+|-", "")
        : id;
  }
}
