package dev.baton.query.spec;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.Specifications;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The optional fields that {@link QuerySpec} and {@link SearchSpec} share. */
public interface ScopedSpec {
  int MAX_LIMIT = 1000;

  @Nullable List<Filter> filters();

  @Nullable FilterCombination filterCombination();

  @Nullable Long timeRange();

  @Nullable Long startTime();

  @Nullable Long endTime();

  @Nullable Integer limit();

  @Nullable List<String> minPositions();

  @Nullable List<Coverage> minCoverage();

  boolean allowStale();

  default EventScope resolveScope(String dataset, long nowMs) {
    return new EventScope(
        dataset,
        TimeRange.resolveFields(timeRange(), startTime(), endTime(), nowMs),
        Specifications.copyList(filters(), "filters", Filter.MAX_FILTER_COUNT),
        Objects.requireNonNullElse(filterCombination(), FilterCombination.AND));
  }

  default Consistency resolveConsistency() {
    return Consistency.of(
        Specifications.copyList(minPositions(), "min_positions", Consistency.MAX_MINIMUM_COUNT),
        Specifications.copyList(minCoverage(), "min_coverage", Consistency.MAX_MINIMUM_COUNT),
        allowStale());
  }

  default int resolveLimit(int defaultLimit) {
    int limit = Objects.requireNonNullElse(limit(), defaultLimit);
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new InvalidInputException("limit %d must be from 1 to %d".formatted(limit, MAX_LIMIT));
    }
    return limit;
  }
}
