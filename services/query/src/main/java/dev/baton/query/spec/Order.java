package dev.baton.query.spec;

import static java.util.Objects.requireNonNull;

import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sort key: a calculation if {@code op} is present, and otherwise the breakdown, calculation or
 * formula whose name is {@code column}.
 */
public record Order(@Nullable CalculationOperator op, @Nullable String column, Direction order) {
  /** Missing values sort last in both directions. */
  public enum Direction {
    ASCENDING,
    DESCENDING
  }

  public Order {
    order = Objects.requireNonNullElse(order, Direction.ASCENDING);
  }

  public String toResultKey() {
    return op == null ? requireNonNull(column) : new Calculation(op, column).toString();
  }
}
