package dev.baton.query.spec;

import static java.util.Objects.requireNonNull;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.Specifications;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a result over a whole group, which a missing result fails. Without {@code
 * calculateOp}, {@code column} is the name of a calculation or formula.
 */
public record Having(
    @Nullable CalculationOperator calculateOp,
    @Nullable String column,
    FilterOperator op,
    Number value) {
  public Having {
    Specifications.requireField(
        calculateOp == null ? column : calculateOp, "calculate_op or column");
    Specifications.requireField(op, "op");
    Specifications.requireField(value, "value");
    if (!op.isComparison()) {
      throw new InvalidInputException("op \"" + op + "\" must be one of =, !=, >, >=, <, <=");
    }
    if (!Double.isFinite(value.doubleValue())) {
      throw new InvalidInputException("value " + value + " must be finite");
    }
  }

  public String toResultKey() {
    return calculateOp == null
        ? requireNonNull(column)
        : new Calculation(calculateOp, column).toString();
  }
}
