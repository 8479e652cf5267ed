package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the replies of the administration API. */
final class AdminOutput {
  private AdminOutput() {}

  /**
   * Prints {@code reply} as one line of JSON with {@code --json}, and through {@code printText}
   * otherwise.
   */
  static void printReply(ClusterOptions options, JsonNode reply, Consumer<JsonNode> printText) {
    if (options.isJson()) {
      System.out.println(reply);
    } else {
      printText.accept(reply);
    }
  }

  /** Prints the {@code fields} of each of {@code objects} in aligned columns. */
  static void printTable(Iterable<JsonNode> objects, String... fields) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(Stream.of(fields).map(field -> field.toUpperCase(Locale.ROOT)).toList());
    objects.forEach(object ->
        rows.add(Stream.of(fields).map(field -> formatValue(object.path(field))).toList()));
    String format =
        IntStream.range(0, fields.length)
            .mapToObj(column ->
                "%-"
                    + rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow()
                    + "s")
            .collect(Collectors.joining("  "));
    rows.forEach(row -> System.out.println(format.formatted(row.toArray()).stripTrailing()));
  }

  /** Prints health checks, each with its remedy. */
  static void printChecks(Iterable<JsonNode> checks) {
    for (JsonNode check : checks) {
      System.out.printf(
          "  %-8s %s: %s%n",
          check.path("outcome").asText(),
          check.path("name").asText(),
          check.path("detail").asText());
      if (!check.path("remedy").asText().isEmpty()) {
        System.out.printf("  %-8s remedy: %s%n", "", check.path("remedy").asText());
      }
    }
  }

  static String formatValue(JsonNode value) {
    if (value.isArray()) {
      return value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    }
    return value.asText("-");
  }
}
