package dev.baton.scan;

import dev.baton.common.InvalidInputException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validation that the JSON specifications share. */
public final class Specifications {
  private Specifications() {}

  /** Throws {@link InvalidInputException} if the JSON field {@code field} is absent or null. */
  public static void requireField(@Nullable Object value, String field) {
    if (value == null) {
      throw new InvalidInputException(field + " is required");
    }
  }

  /** Returns an immutable copy of the optional JSON array {@code field}, which may hold no null. */
  public static <T> List<T> copyList(@Nullable List<T> values, String field, int maxSize) {
    if (values == null) {
      return List.of();
    }
    if (values.size() > maxSize) {
      throw new InvalidInputException(
          "%s has %d entries; the limit is %d".formatted(field, values.size(), maxSize));
    }
    if (values.stream().anyMatch(Objects::isNull)) {
      throw new InvalidInputException(field + " must not contain null");
    }
    return List.copyOf(values);
  }

  static <T> T parseOperator(T[] operators, String text) {
    return Arrays.stream(operators)
        .filter(operator -> operator.toString().equalsIgnoreCase(text.strip()))
        .findFirst()
        .orElseThrow(() ->
            new InvalidInputException(
                "operator \"%s\" is not supported; use one of %s"
                    .formatted(text, Arrays.toString(operators))));
  }
}
