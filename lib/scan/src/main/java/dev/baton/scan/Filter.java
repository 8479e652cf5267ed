package dev.baton.scan;

import dev.baton.common.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one field. A negated operator matches exactly the events that its positive form
 * does not, so it also matches events without the field.
 *
 * @param value a string, number or boolean; a list of those for {@code in} and {@code not-in};
 *     ignored by {@code exists} and {@code does-not-exist}
 */
public record Filter(String column, FilterOperator op, @Nullable Object value) {
  /** The limit of a list of filters. */
  public static final int MAX_FILTER_COUNT = 100;

  private static final int MAX_OPERAND_COUNT = 10_000;

  public Filter {
    Specifications.requireField(column, "column");
    Specifications.requireField(op, "op");
    for (Object operand : listOperands(op, value)) {
      boolean isFiniteNumber =
          operand instanceof Number number && Double.isFinite(number.doubleValue());
      if (!(isFiniteNumber || operand instanceof String || operand instanceof Boolean)) {
        throw new InvalidInputException(
            "value %s of op \"%s\" must be a string, a finite number or a boolean"
                .formatted(operand, op));
      }
    }
  }

  List<?> listOperands() {
    return listOperands(op, value);
  }

  private static List<?> listOperands(FilterOperator op, @Nullable Object value) {
    if (op.removeNegation() == FilterOperator.EXISTS) {
      return List.of();
    }
    if (value == null) {
      throw new InvalidInputException("value is required for op \"" + op + "\"");
    }
    if (op.removeNegation() != FilterOperator.IN) {
      return List.of(value);
    }
    if (value instanceof List<?> values) {
      return Specifications.copyList(values, "value", MAX_OPERAND_COUNT);
    }
    throw new InvalidInputException("value %s of op \"%s\" must be an array".formatted(value, op));
  }
}
