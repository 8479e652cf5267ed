package dev.baton.bench.event;

import java.util.List;

/**
 * The route, status class and duration class of an event. Rules filter on these, so one counter per
 * outcome yields the exact expected count of every rule.
 */
public record Outcome(int routeIndex, int statusClass, int durationClass) {
  public static final String ROUTE_FIELD = "http.route";
  public static final String STATUS_FIELD = "http.response.status_code";
  public static final String DURATION_FIELD = "duration_ms";
  public static final int ROUTE_COUNT = 8;

  /** The lowest status code of each class. */
  public static final List<Integer> STATUS_BOUNDS = List.of(200, 400, 500);

  /** The lowest duration of each class. */
  public static final List<Integer> DURATION_BOUNDS_MS = List.of(0, 10, 50, 250, 1000);

  public static final int COUNT = ROUTE_COUNT * STATUS_BOUNDS.size() * DURATION_BOUNDS_MS.size();

  public static Outcome fromIndex(int index) {
    int classes = index / ROUTE_COUNT;
    return new Outcome(
        index % ROUTE_COUNT, classes % STATUS_BOUNDS.size(), classes / STATUS_BOUNDS.size());
  }

  static int computeIndex(int routeIndex, int statusCode, long durationUs) {
    return (findClass(DURATION_BOUNDS_MS, durationUs / 1000) * STATUS_BOUNDS.size()
                + findClass(STATUS_BOUNDS, statusCode))
            * ROUTE_COUNT
        + routeIndex;
  }

  private static int findClass(List<Integer> bounds, long value) {
    int index = bounds.size() - 1;
    while (value < bounds.get(index)) {
      index--;
    }
    return index;
  }
}
