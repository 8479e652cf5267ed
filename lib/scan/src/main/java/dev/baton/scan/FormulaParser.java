package dev.baton.scan;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Formula.Evaluator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses one formula by recursive descent.
 *
 * <pre>
 * sum     = product (("+" | "-") product)*
 * product = factor (("*" | "/") factor)*
 * factor  = number | $name | $"name" | "-" factor | "(" sum ")" | function "(" sum ("," sum)+ ")"
 * </pre>
 */
final class FormulaParser {
  private static final Pattern NUMBER = Pattern.compile("(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern REFERENCE = Pattern.compile("\\$(\"[^\"]*\"|[\\p{L}\\p{N}_.]+)");
  private static final Pattern FUNCTION = Pattern.compile("[A-Za-z_]\\w*");

  private final Formula formula;
  private final List<Calculation> calculations;
  private String remainder;

  FormulaParser(Formula formula, List<Calculation> calculations) {
    this.formula = formula;
    this.calculations = calculations;
    this.remainder = formula.expression().strip();
  }

  Evaluator parseFormula() {
    Evaluator sum = parseSum();
    if (!remainder.isEmpty()) {
      throw createSyntaxError("an operator");
    }
    return sum;
  }

  private Evaluator parseSum() {
    Evaluator sum = parseProduct();
    while (true) {
      if (skipSymbol("+")) {
        sum = applyFunction("ADD", sum, parseProduct());
      } else if (skipSymbol("-")) {
        sum = applyFunction("SUB", sum, parseProduct());
      } else {
        return sum;
      }
    }
  }

  private Evaluator parseProduct() {
    Evaluator product = parseFactor();
    while (true) {
      if (skipSymbol("*")) {
        product = applyFunction("MUL", product, parseFactor());
      } else if (skipSymbol("/")) {
        product = applyFunction("DIV", product, parseFactor());
      } else {
        return product;
      }
    }
  }

  private Evaluator parseFactor() {
    if (skipSymbol("-")) {
      return applyFunction("SUB", parseConstant("0"), parseFactor());
    }
    if (skipSymbol("(")) {
      Evaluator sum = parseSum();
      requireSymbol(")");
      return sum;
    }
    return readToken(NUMBER)
        .map(FormulaParser::parseConstant)
        .or(() -> readToken(REFERENCE).map(this::resolveReference))
        .or(() -> readToken(FUNCTION).map(this::parseCall))
        .orElseThrow(() -> createSyntaxError("a number or $name"));
  }

  private static Evaluator parseConstant(String token) {
    Double constant = keepFinite(Double.parseDouble(token));
    return new Evaluator(
        _ -> constant, _ -> constant == null ? null : new Interval(constant, constant));
  }

  private Evaluator parseCall(String function) {
    if (!skipSymbol("(")) {
      throw createError("write $%s to refer to a calculation".formatted(function));
    }
    Evaluator result = parseSum();
    requireSymbol(",");
    do {
      result = applyFunction(function.toUpperCase(Locale.ROOT), result, parseSum());
    } while (skipSymbol(","));
    requireSymbol(")");
    return result;
  }

  private Evaluator resolveReference(String token) {
    String name = token.substring(1).replace("\"", "");
    Calculation operand =
        calculations.stream()
            .filter(calculation ->
                name.equals(calculation.name()) && calculation.op() != CalculationOperator.HEATMAP)
            .findFirst()
            .orElseThrow(() -> createError("no numeric calculation has the name \"" + name + "\""));
    return new Evaluator(
        results -> {
          Number result = results.apply(operand);
          return result == null ? null : keepFinite(result.doubleValue());
        },
        operands -> operands.apply(operand));
  }

  private Evaluator applyFunction(String function, Evaluator left, Evaluator right) {
    return switch (function) {
      case "ADD", "SUM" -> combineOperands(left, right, (first, second) -> first + second);
      case "SUB" -> combineOperands(left, right, (first, second) -> first - second);
      case "MUL" -> combineOperands(left, right, (first, second) -> first * second);
      case "DIV" -> combineOperands(left, toDivisor(right), (first, second) -> first / second);
      case "COALESCE" ->
          new Evaluator(
              results -> {
                Double first = left.evaluate(results);
                return first != null ? first : right.evaluate(results);
              },
              left.bounds());
      default ->
          throw createError(
              "function "
                  + function
                  + " is not supported; use ADD, SUM, SUB, MUL, DIV or COALESCE");
    };
  }

  private static Evaluator combineOperands(
      Evaluator left, Evaluator right, DoubleBinaryOperator operator) {
    return new Evaluator(
        results -> {
          Double first = left.evaluate(results);
          Double second = right.evaluate(results);
          return first == null || second == null
              ? null
              : keepFinite(operator.applyAsDouble(first, second));
        },
        operands ->
            Interval.combineBounds(
                left.computeBounds(operands), right.computeBounds(operands), operator));
  }

  /** A quotient has no bounds if its divisor may be zero. */
  private static Evaluator toDivisor(Evaluator operand) {
    return new Evaluator(
        operand.value(),
        operands -> {
          Interval bounds = operand.computeBounds(operands);
          return bounds == null || bounds.containsZero() ? null : bounds;
        });
  }

  private static @Nullable Double keepFinite(double value) {
    // Adding 0.0 turns a negative zero into zero.
    return Double.isFinite(value) ? value + 0.0 : null;
  }

  private Optional<String> readToken(Pattern pattern) {
    Matcher matcher = pattern.matcher(remainder);
    return matcher.lookingAt() && skipSymbol(matcher.group())
        ? Optional.of(matcher.group())
        : Optional.empty();
  }

  private boolean skipSymbol(String symbol) {
    boolean isNext = remainder.startsWith(symbol);
    if (isNext) {
      remainder = remainder.substring(symbol.length()).stripLeading();
    }
    return isNext;
  }

  private void requireSymbol(String symbol) {
    if (!skipSymbol(symbol)) {
      throw createSyntaxError("\"" + symbol + "\"");
    }
  }

  private InvalidInputException createSyntaxError(String expected) {
    return createError(
        "expected %s at %s"
            .formatted(expected, remainder.isEmpty() ? "the end" : "\"" + remainder + "\""));
  }

  private InvalidInputException createError(String problem) {
    return new InvalidInputException("formula \"%s\": %s".formatted(formula.name(), problem));
  }
}
