package dev.baton.query.spec;

import dev.baton.scan.CalculationOperator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sort key: a calculation if {@code op} is present, and otherwise the breakdown {@code column}.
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
}
