package dev.baton.bench.workload;

import dev.baton.bench.event.Outcome;
import dev.baton.bench.event.ServiceSchema;
import dev.baton.verify.api.RuleHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A query over the last 15 minutes on random fields of a random environment. */
public record GeneratedQuery(int environmentIndex, String path, Map<String, Object> specification) {
  private static final int TIME_RANGE_SECONDS = 900;
  private static final List<String> OPERATIONS = List.of("SUM", "AVG", "MAX", "P50", "P99");

  /** Half of the queries pick the environment by traffic, and a quarter span all its datasets. */
  public static GeneratedQuery drawQuery(WorkloadModel model, RandomGenerator random) {
    int environmentIndex =
        random.nextBoolean()
            ? model.drawEnvironment(random)
            : random.nextInt(model.getWorkload().environmentCount());
    ServiceSchema service = drawElement(model.getServices(environmentIndex), random);
    Map<String, Object> specification = new HashMap<>();
    specification.put("time_range", TIME_RANGE_SECONDS);
    specification.put(
        "calculations",
        List.of(
            Map.of("op", "COUNT"),
            Map.of(
                "op",
                drawElement(OPERATIONS, random),
                "column",
                drawElement(service.listNumericFields(), random))));
    specification.put("filters", drawFilters(service, random));
    if (random.nextBoolean()) {
      specification.put("breakdowns", List.of(drawElement(service.listTextFields(), random)));
      specification.put("limit", 100);
    }
    if (random.nextBoolean()) {
      specification.put("granularity", 15);
    }
    return new GeneratedQuery(
        environmentIndex,
        "/1/query/" + (random.nextInt(4) == 0 ? "__all__" : service.name()),
        specification);
  }

  private static List<Map<String, Object>> drawFilters(
      ServiceSchema service, RandomGenerator random) {
    return switch (random.nextInt(5)) {
      case 0 -> List.of(RuleHandle.defineFilter(Outcome.STATUS_FIELD, ">=", 500));
      case 1 ->
          List.of(
              RuleHandle.defineFilter(
                  Outcome.ROUTE_FIELD,
                  "=",
                  service.getRouteTemplate(random.nextInt(Outcome.ROUTE_COUNT))));
      case 2 ->
          List.of(
              RuleHandle.defineFilter(
                  drawElement(service.listNumericFields(), random), ">", random.nextInt(1000)));
      case 3 ->
          List.of(
              RuleHandle.defineFilter(
                  drawElement(service.listTextFields(), random),
                  "contains",
                  Integer.toString(random.nextInt(100))));
      default -> List.of();
    };
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
