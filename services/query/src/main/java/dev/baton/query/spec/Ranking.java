package dev.baton.query.spec;

import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.FilterOperator;
import java.util.List;

/** The clauses that apply only after all shards are merged. */
public record Ranking(List<Having> havings, List<Order> orders, int limit) {
  /** Returns whether a pass that only sums one weight for each group can find the candidates. */
  public boolean hasAdditiveOrder(Grouping grouping) {
    return keepsMostFrequent(grouping)
        || (!orders.isEmpty()
            && orders.getFirst().op() == CalculationOperator.SUM
            && orders.getFirst().order() == Order.Direction.DESCENDING
            && havings.isEmpty());
  }

  /**
   * Returns whether the answer's groups are always among the {@code limit} with the greatest
   * counts.
   */
  private boolean keepsMostFrequent(Grouping grouping) {
    List<String> countKeys =
        grouping.calculations().stream()
            .filter(each -> each.op() == CalculationOperator.COUNT && each.filters() == null)
            .map(Calculation::toString)
            .toList();
    return orders.size() == 1
        && countKeys.contains(orders.getFirst().toResultKey())
        && orders.getFirst().order() == Order.Direction.DESCENDING
        && havings.stream()
            .allMatch(having ->
                countKeys.contains(having.toResultKey())
                    && (having.op() == FilterOperator.GREATER
                        || having.op() == FilterOperator.GREATER_OR_EQUAL));
  }
}
