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
  @FunctionalInterface
  public interface Evaluator {
    /** Returns null if an operand has no value, or after a division by zero. */
    @Nullable Double evaluate(Function<Calculation, @Nullable Number> results);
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
