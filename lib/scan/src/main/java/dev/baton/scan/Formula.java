package dev.baton.scan;

import dev.baton.common.InvalidInputException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Arithmetic on the results of named calculations, such as {@code $errors / $total}. */
public record Formula(String name, String expression) {
  /** Also bounds the depth of the parser's recursion. */
  private static final int MAX_EXPRESSION_LENGTH = 500;

  /** A parsed expression. Immutable and thread-safe. */
  public record Evaluator(
      Function<Function<Calculation, @Nullable Number>, @Nullable Double> value,
      Function<Function<Calculation, @Nullable Interval>, @Nullable Interval> bounds) {
    /** Returns null if an operand has no value, or after a division by zero. */
    public @Nullable Double evaluate(Function<Calculation, @Nullable Number> results) {
      return value.apply(results);
    }

    /** Returns bounds of the value for any operands within {@code operands}, or null if unknown. */
    public @Nullable Interval computeBounds(Function<Calculation, @Nullable Interval> operands) {
      return bounds.apply(operands);
    }
  }

  public Formula {
    Specifications.requireField(name, "name");
    Specifications.requireField(expression, "expression");
    if (name.isBlank()) {
      throw new InvalidInputException("name must not be empty");
    }
    if (expression.length() > MAX_EXPRESSION_LENGTH) {
      throw new InvalidInputException(
          "expression has %d characters; the limit is %d"
              .formatted(expression.length(), MAX_EXPRESSION_LENGTH));
    }
  }

  /** Binds its references to {@code calculations}, or throws {@link InvalidInputException}. */
  public Evaluator compile(List<Calculation> calculations) {
    return new FormulaParser(this, calculations).parseFormula();
  }
}
