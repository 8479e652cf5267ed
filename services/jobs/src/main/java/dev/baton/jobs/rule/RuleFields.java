package dev.baton.jobs.rule;

import static java.util.Objects.requireNonNull;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.Specifications;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validation of the fields that triggers and SLOs share. */
final class RuleFields {
  static final int SECONDS_PER_DAY = 86_400;
  private static final int DEFAULT_FREQUENCY_SECONDS = 60;

  private RuleFields() {}

  /**
   * Returns the required JSON field {@code field}, which must be from {@code min} to {@code max}.
   */
  static int requireRange(@Nullable Integer value, String field, int min, int max) {
    Specifications.requireField(value, field);
    if (requireNonNull(value) < min || value > max) {
      throw new InvalidInputException(
          "%s %d must be from %d to %d".formatted(field, value, min, max));
    }
    return value;
  }

  static int resolveFrequency(@Nullable Integer frequency) {
    return requireRange(
        Objects.requireNonNullElse(frequency, DEFAULT_FREQUENCY_SECONDS),
        "frequency",
        1,
        SECONDS_PER_DAY);
  }

  /**
   * Copies the optional JSON array {@code field} without the values that existence tests ignore,
   * whose nesting is not validated.
   */
  static List<Filter> copyFilters(@Nullable List<Filter> filters, String field) {
    return Specifications.copyList(filters, field, Filter.MAX_FILTER_COUNT).stream()
        .map(filter ->
            filter.op() == FilterOperator.EXISTS || filter.op() == FilterOperator.DOES_NOT_EXIST
                ? new Filter(filter.column(), filter.op(), null, null, filter.type())
                : filter)
        .toList();
  }

  static void requireName(@Nullable String name) {
    Specifications.requireField(name == null || name.isBlank() ? null : name, "name");
  }
}
