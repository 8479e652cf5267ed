package dev.baton.scan;

import dev.baton.common.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** An aggregate function and its field, which only {@code COUNT} lacks. */
public record Calculation(CalculationOperator op, @Nullable String column) {
  public static final Calculation COUNT = new Calculation(CalculationOperator.COUNT, null);

  public Calculation {
    Specifications.requireField(op, "op");
    if (op != CalculationOperator.COUNT) {
      Specifications.requireField(column, "column of op " + op);
    } else if (column == null || column.isEmpty()) {
      column = null;
    } else {
      throw new InvalidInputException(
          "op COUNT takes no column, but has \"" + column + "\"; use an \"exists\" filter");
    }
  }

  /** Returns the key of this calculation in a result, such as {@code P99(duration_ms)}. */
  @Override
  public String toString() {
    return column == null ? op.name() : op + "(" + column + ")";
  }
}
