package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.client.ApiClient;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options from which {@code baton query} builds a query specification. */
final class QueryOptions {
  private static final Pattern CALCULATION = Pattern.compile("(\\w+)(?:\\((.*)\\))?");

  @Option(
      names = "--spec",
      paramLabel = "FILE",
      description = "A JSON query specification, or - for standard input. Other options add to it.")
  private @Nullable Path specFile;

  @Option(
      names = "--calculate",
      paramLabel = "OP(FIELD)",
      description = "A calculation; repeatable. Default: COUNT.")
  private List<String> calculations = new ArrayList<>();

  @Option(
      names = "--where",
      paramLabel = "'FIELD OP VALUE'",
      description = "A filter; repeatable. VALUE is plain or quoted text, or a JSON array for in.")
  private List<String> filters = new ArrayList<>();

  @Option(
      names = "--by",
      paramLabel = "FIELD",
      split = ",",
      description = "The fields to group by.")
  private List<String> breakdowns = new ArrayList<>();

  @Option(
      names = "--time-range",
      paramLabel = "SECONDS",
      description =
          "How far back to read. Default: 7200, or all time for --trace, --datasets and --fields.")
  private @Nullable Long timeRange;

  @Option(
      names = "--granularity",
      paramLabel = "SECONDS",
      description = "Also compute a time series.")
  private @Nullable Long granularity;

  @Option(names = "--limit", paramLabel = "N", description = "The most groups or events to print.")
  private @Nullable Long limit;

  ObjectNode buildSpec() {
    ObjectNode spec = specFile == null ? Json.MAPPER.createObjectNode() : readSpec(specFile);
    calculations.forEach(text -> spec.withArray("calculations").add(parseCalculation(text)));
    filters.forEach(text -> spec.withArray("filters").add(FilterExpressions.parseFilter(text)));
    breakdowns.forEach(field -> spec.withArray("breakdowns").add(field.strip()));
    Optional.ofNullable(timeRange).ifPresent(value -> spec.put("time_range", value));
    Optional.ofNullable(granularity).ifPresent(value -> spec.put("granularity", value));
    Optional.ofNullable(limit).ifPresent(value -> spec.put("limit", value));
    return spec;
  }

  /** Returns the query string of a trace or a listing, which take no specification. */
  String buildQueryString() {
    ObjectNode spec = buildSpec();
    JsonNode range = spec.remove("time_range");
    if (!spec.isEmpty()) {
      throw new InvalidInputException(
          "--trace, --datasets and --fields take only --time-range, but the options also give "
              + spec);
    }
    return range == null ? "" : "?time_range=" + ApiClient.encodeSegment(range.asText());
  }

  private static ObjectNode readSpec(Path file) {
    try {
      return Json.parse(
          file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file),
          ObjectNode.class);
    } catch (IOException e) {
      throw new InvalidInputException("--spec " + file + " cannot be read: " + e, e);
    }
  }

  private static ObjectNode parseCalculation(String text) {
    Matcher matcher = CALCULATION.matcher(text.strip());
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "--calculate \"" + text + "\" must look like COUNT or P99(duration_ms)");
    }
    ObjectNode calculation = Json.MAPPER.createObjectNode().put("op", matcher.group(1));
    return matcher.group(2) == null
        ? calculation
        : calculation.put("column", matcher.group(2).strip());
  }
}
