package dev.baton.bench.workload;

import dev.baton.bench.event.Outcome;
import dev.baton.bench.event.ServiceSchema;
import dev.baton.verify.api.RuleHandle;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A trigger or an SLO of a workload. An event is eligible if it matches the service and the route,
 * and bad if its status class or duration class is at least {@code minBadClass}.
 *
 * @param serviceIndex {@link #ANY} for all datasets
 * @param routeIndex {@link #ANY} for all routes
 */
public record GeneratedRule(
    int environmentIndex,
    boolean isSlo,
    int serviceIndex,
    int routeIndex,
    boolean isOnDuration,
    int minBadClass) {
  private static final int ANY = -1;

  static GeneratedRule drawRule(
      int environmentIndex, int serviceCount, boolean isSlo, RandomGenerator random) {
    int serviceIndex = random.nextInt(4) == 0 ? ANY : random.nextInt(serviceCount);
    int routeIndex =
        serviceIndex == ANY || random.nextBoolean() ? ANY : random.nextInt(Outcome.ROUTE_COUNT);
    boolean isOnDuration = random.nextBoolean();
    return new GeneratedRule(
        environmentIndex,
        isSlo,
        serviceIndex,
        routeIndex,
        isOnDuration,
        random.nextInt(1, getBounds(isOnDuration).size()));
  }

  /** Returns a latency SLO or a server error trigger over every event of the environment. */
  static GeneratedRule coverEnvironment(int environmentIndex, boolean isSlo) {
    return new GeneratedRule(environmentIndex, isSlo, ANY, ANY, isSlo, getBounds(isSlo).size() - 1);
  }

  public String getCollectionPath(List<ServiceSchema> services) {
    return (isSlo ? "/1/slos/" : "/1/triggers/")
        + (serviceIndex == ANY ? "__all__" : services.get(serviceIndex).name());
  }

  public Map<String, Object> toDefinition(String name, List<ServiceSchema> services) {
    Map<String, Object> isEligible =
        routeIndex == ANY
            ? Map.of("column", Outcome.ROUTE_FIELD, "op", "exists")
            : RuleHandle.defineFilter(
                Outcome.ROUTE_FIELD, "=", services.get(serviceIndex).getRouteTemplate(routeIndex));
    String column = isOnDuration ? Outcome.DURATION_FIELD : Outcome.STATUS_FIELD;
    int bound = getBounds(isOnDuration).get(minBadClass);
    if (isSlo) {
      return RuleHandle.defineSlo(
          name, List.of(isEligible), List.of(RuleHandle.defineFilter(column, "<", bound)));
    }
    Map<String, String> calculation =
        isOnDuration
            ? Map.of("op", minBadClass % 2 == 0 ? "AVG" : "P99", "column", column)
            : Map.of("op", "COUNT");
    return RuleHandle.defineTrigger(
        name, calculation, List.of(isEligible, RuleHandle.defineFilter(column, ">=", bound)), 1000);
  }

  /**
   * Returns the rule's status fields, given the count of each {@link GeneratedBatch#outcomeKeys()
   * outcome key} of its environment.
   */
  public Map<String, Long> computeCounts(long[] outcomeCounts) {
    long eligibleCount = 0;
    long badCount = 0;
    for (int key = 0; key < outcomeCounts.length; key++) {
      Outcome outcome = Outcome.fromIndex(key % Outcome.COUNT);
      if ((serviceIndex == ANY || serviceIndex == key / Outcome.COUNT)
          && (routeIndex == ANY || routeIndex == outcome.routeIndex())) {
        eligibleCount += outcomeCounts[key];
        badCount +=
            (isOnDuration ? outcome.durationClass() : outcome.statusClass()) >= minBadClass
                ? outcomeCounts[key]
                : 0;
      }
    }
    return isSlo
        ? Map.of("total_count", eligibleCount, "good_count", eligibleCount - badCount)
        : Map.of("matched_count", badCount);
  }

  private static List<Integer> getBounds(boolean isOnDuration) {
    return isOnDuration ? Outcome.DURATION_BOUNDS_MS : Outcome.STATUS_BOUNDS;
  }
}
