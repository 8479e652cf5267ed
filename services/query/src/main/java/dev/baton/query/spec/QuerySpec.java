package dev.baton.query.spec;

import dev.baton.common.InvalidInputException;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.Specifications;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /1/query}. */
public record QuerySpec(
    @Nullable List<Calculation> calculations,
    @Nullable List<Filter> filters,
    @Nullable FilterCombination filterCombination,
    @Nullable List<String> breakdowns,
    @Nullable List<Order> orders,
    @Nullable List<Having> havings,
    @Nullable Integer limit,
    @Nullable Long timeRange,
    @Nullable Long startTime,
    @Nullable Long endTime,
    @Nullable Long granularity,
    boolean usageMode,
    @Nullable List<String> minPositions,
    @Nullable List<Coverage> minCoverage,
    boolean allowStale)
    implements ScopedSpec {
  private static final int MAX_CLAUSE_COUNT = 100;
  private static final int MAX_BUCKET_COUNT = 1000;

  /** Returns what the shards compute over {@code range}. */
  public Grouping resolveGrouping(TimeRange range) {
    List<Calculation> distinctCalculations =
        Specifications.copyList(calculations, "calculations", MAX_CLAUSE_COUNT).stream()
            .distinct()
            .toList();
    TimeRange.checkSeconds("granularity", granularity, 1);
    long minGranularity = (range.endSeconds() - range.startSeconds()) / MAX_BUCKET_COUNT;
    if (granularity != null && granularity < minGranularity) {
      throw new InvalidInputException(
          "granularity %d must be at least %d seconds, which is 1/%d of the time range"
              .formatted(granularity, minGranularity, MAX_BUCKET_COUNT));
    }
    return new Grouping(
        distinctCalculations.isEmpty() ? List.of(Calculation.COUNT) : distinctCalculations,
        Specifications.copyList(breakdowns, "breakdowns", MAX_CLAUSE_COUNT).stream()
            .distinct()
            .toList(),
        Objects.requireNonNullElse(granularity, 0L),
        usageMode);
  }

  /**
   * Returns how the coordinator picks groups. The default order is by the first calculation,
   * descending.
   */
  public Ranking resolveRanking(Grouping grouping) {
    List<Having> conditions = Specifications.copyList(havings, "havings", MAX_CLAUSE_COUNT);
    List<Order> sortKeys = Specifications.copyList(orders, "orders", MAX_CLAUSE_COUNT);
    List<Calculation> numeric =
        grouping.calculations().stream()
            .filter(calculation -> calculation.op() != CalculationOperator.HEATMAP)
            .toList();
    conditions.forEach(having ->
        requireMember("havings", having.toCalculation(), "numeric calculations", numeric));
    for (Order order : sortKeys) {
      if (order.op() == null) {
        requireMember("orders", order.column(), "breakdowns", grouping.breakdowns());
      } else {
        requireMember(
            "orders", new Calculation(order.op(), order.column()), "numeric calculations", numeric);
      }
    }
    if (sortKeys.isEmpty() && !numeric.isEmpty()) {
      sortKeys =
          List.of(
              new Order(
                  numeric.getFirst().op(),
                  numeric.getFirst().column(),
                  Order.Direction.DESCENDING));
    }
    return new Ranking(conditions, sortKeys, resolveLimit(MAX_LIMIT));
  }

  private static void requireMember(
      String field, @Nullable Object value, String description, List<?> members) {
    if (value == null || !members.contains(value)) {
      throw new InvalidInputException(
          "%s: %s is not among the query's %s %s".formatted(field, value, description, members));
    }
  }
}
