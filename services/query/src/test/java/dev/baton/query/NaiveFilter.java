package dev.baton.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The documented filter semantics, one event at a time in arbitrary precision. It shares no code
 * with the product.
 */
final class NaiveFilter {
  private static final Map<String, String> NEGATIONS =
      Map.of(
          "!=",
          "=",
          "not-in",
          "in",
          "does-not-exist",
          "exists",
          "does-not-contain",
          "contains",
          "does-not-start-with",
          "starts-with",
          "does-not-end-with",
          "ends-with",
          "does-not-match",
          "matches");

  private NaiveFilter() {}

  static boolean matchesEvent(String dataset, JsonNode spec, TestEvent event) {
    long seconds = event.timeNs() / 1_000_000_000;
    return (dataset.equals("__all__") || dataset.equalsIgnoreCase(event.dataset()))
        && seconds >= spec.get("start_time").asLong()
        && seconds < spec.get("end_time").asLong()
        && matchesFilters(spec, event);
  }

  /** {@code owner} is a query or a calculation. */
  static boolean matchesFilters(JsonNode owner, TestEvent event) {
    JsonNode filters = owner.path("filters");
    long matchCount = filters.valueStream().filter(filter -> matchesFilter(filter, event)).count();
    return matchCount == filters.size()
        || (matchCount > 0 && owner.get("filter_combination").asText().equals("OR"));
  }

  private static boolean matchesFilter(JsonNode filter, TestEvent event) {
    Object value = getField(event, filter.get("column").asText());
    JsonNode operand = filter.get("value");
    if (filter.path("ignore_case").asBoolean()) {
      value = value instanceof String text ? text.toLowerCase(Locale.ROOT) : value;
      operand =
          Json.parse(operand.toString().toLowerCase(Locale.ROOT).getBytes(UTF_8), JsonNode.class);
    }
    return matchesValue(filter.get("op").asText(), value, operand);
  }

  /** Returns null for a field that is absent or JSON's null. */
  static Object getField(TestEvent event, String field) {
    Object value = event.fields().get(field);
    return value instanceof JsonNode node && node.isNull() ? null : value;
  }

  static BigDecimal convertToDecimal(Object value) {
    if (value instanceof Double real) {
      return new BigDecimal(real).stripTrailingZeros();
    }
    return value.toString().matches("-?\\d+(\\.\\d+)?(e\\d{1,3})?")
        ? new BigDecimal(value.toString()).stripTrailingZeros()
        : null;
  }

  static boolean acceptsOrder(String op, int order) {
    return op.equals("!=") ? order != 0 : op.contains(order < 0 ? "<" : order > 0 ? ">" : "=");
  }

  private static boolean matchesValue(String op, Object value, JsonNode operand) {
    if (NEGATIONS.containsKey(op)) {
      return !matchesValue(NEGATIONS.get(op), value, operand);
    }
    return value != null
        && switch (op) {
          case "exists" -> true;
          case "matches" -> Pattern.compile(operand.asText()).matcher(formatText(value)).find();
          case "in" -> operand.valueStream().anyMatch(element -> matchesValue("=", value, element));
          case "contains" -> formatText(value).contains(formatText(operand));
          case "starts-with" -> formatText(value).startsWith(formatText(operand));
          case "ends-with" -> formatText(value).endsWith(formatText(operand));
          default -> matchesComparison(op, value, operand);
        };
  }

  private static boolean matchesComparison(String op, Object value, JsonNode operand) {
    if (value instanceof Number || operand.isNumber()) {
      BigDecimal left = convertToDecimal(value);
      BigDecimal right =
          convertToDecimal(operand.isNumber() ? operand.numberValue() : operand.asText());
      return left != null && right != null && acceptsOrder(op, left.compareTo(right));
    }
    return acceptsOrder(op, value.toString().compareTo(operand.asText()));
  }

  private static String formatText(Object value) {
    if (value instanceof JsonNode node && node.isValueNode()) {
      return node.isDouble() ? formatText(node.doubleValue()) : node.asText();
    }
    return value instanceof Double real
            && real != 0
            && (Math.abs(real) < 1e-3 || Math.abs(real) >= 1e7)
        ? BigDecimal.valueOf(real).stripTrailingZeros().toPlainString()
        : value.toString();
  }
}
