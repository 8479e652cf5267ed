package dev.baton.query.spec;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.Specifications;
import org.jspecify.annotations.Nullable;

/** A condition on a calculation's result over a whole group. A missing result fails it. */
public record Having(
    CalculationOperator calculateOp, @Nullable String column, FilterOperator op, Number value) {
  public Having {
    Specifications.requireField(calculateOp, "calculate_op");
    Specifications.requireField(op, "op");
    Specifications.requireField(value, "value");
    if (!op.isComparison()) {
      throw new InvalidInputException("op \"" + op + "\" must be one of =, !=, >, >=, <, <=");
    }
    if (!Double.isFinite(value.doubleValue())) {
      throw new InvalidInputException("value " + value + " must be finite");
    }
  }

  public Calculation toCalculation() {
    return new Calculation(calculateOp, column);
  }
}
