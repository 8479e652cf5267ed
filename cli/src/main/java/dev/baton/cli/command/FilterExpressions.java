package dev.baton.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the argument of {@code --where}. Text that looks like other syntax must be quoted. */
final class FilterExpressions {
  private static final Pattern FILTER =
      Pattern.compile("([^\\s=!<>~]+)(?:\\s*([=!<>~]+)|\\s+([A-Za-z-]+))\\s*(.*)");
  private static final Set<String> EQUALITIES = Set.of("=", "!=");
  private static final Set<String> INEQUALITIES = Set.of("<", "<=", ">", ">=");
  private static final Set<String> UNARY_OPERATORS = Set.of("exists", "does-not-exist");
  private static final Pattern SINGLE_QUOTED = Pattern.compile("'([^']*)'");
  private static final Pattern OTHER_SYNTAX =
      Pattern.compile(
          "^['\"]|\\s(?i:and|or)\\s|&&|\\|\\||\\s[!<>]?[=<>]\\s|[,\\s][\\w.]+[!<>]?[=<>]");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,3})?");
  private static final Pattern NUMBER_WITH_SUFFIX =
      Pattern.compile("[+-]?[\\d.]+(\\s*[\\p{L}%]+|([,_]\\d+)+)");
  private static final Pattern CANONICAL_LITERAL = Pattern.compile("true|false|null|0|-?[1-9]\\d*");

  private FilterExpressions() {}

  /** Returns the filter of a query specification, or throws {@link InvalidInputException}. */
  static ObjectNode parseFilter(String text) {
    try {
      return parseStripped(text.strip());
    } catch (InvalidInputException e) {
      throw new InvalidInputException("--where \"" + text + "\": " + e.getMessage(), e);
    }
  }

  private static ObjectNode parseStripped(String text) {
    Matcher matcher = FILTER.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "a filter must look like 'status >= 500', 'name = GET' or 'error exists'");
    }
    String op = Objects.requireNonNullElse(matcher.group(2), matcher.group(3));
    String value = matcher.group(4);
    if (matcher.group(2) != null && !EQUALITIES.contains(op) && !INEQUALITIES.contains(op)) {
      throw new InvalidInputException(
          "operator " + op + " is not =, !=, <, <=, >, >= or a word such as contains");
    }
    ObjectNode filter =
        Json.MAPPER.createObjectNode().put("column", matcher.group(1)).put("op", op);
    if (value.isEmpty()) {
      return filter;
    }
    if (UNARY_OPERATORS.contains(op.toLowerCase(Locale.ROOT))) {
      throw new InvalidInputException("operator " + op + " takes no value");
    }
    if (INEQUALITIES.contains(op) && NUMBER.matcher(value).matches()) {
      return filter.put("value", new BigDecimal(value));
    }
    if (INEQUALITIES.contains(op) && NUMBER_WITH_SUFFIX.matcher(value).matches()) {
      throw new InvalidInputException(
          "write " + value + " without a unit or separators, or quote it to compare text");
    }
    return filter.set(
        "value",
        op.toLowerCase(Locale.ROOT).matches("(not-)?in") ? parseList(value) : parseScalar(value));
  }

  private static ArrayNode parseList(String text) {
    ArrayNode values = Json.parse(text.getBytes(UTF_8), ArrayNode.class);
    try (JsonParser json = Json.MAPPER.createParser(text)) {
      json.nextToken();
      for (int i = 0; json.nextToken() != JsonToken.END_ARRAY; i++) {
        if (json.skipChildren().currentToken().isNumeric()) {
          values.set(i, parseScalar(json.getText()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  /** A number such as 1.10 or 12e3 stays text, which matches both that text and that number. */
  private static JsonNode parseScalar(String text) {
    Matcher singleQuoted = SINGLE_QUOTED.matcher(text);
    if (singleQuoted.matches()) {
      return TextNode.valueOf(singleQuoted.group(1));
    }
    if (text.startsWith("\"") || CANONICAL_LITERAL.matcher(text).matches()) {
      return Json.parse(text.getBytes(UTF_8), JsonNode.class);
    }
    if (OTHER_SYNTAX.matcher(text).find()) {
      throw new InvalidInputException(
          "give each filter its own --where, or quote the value " + text + " if it is one text");
    }
    return TextNode.valueOf(text);
  }
}
