package dev.baton.query.limits;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the queries that a node coordinates at once, so that one environment cannot use every
 * slot. Thread-safe.
 */
public final class QueryAdmission {
  public static final int MAX_ENVIRONMENT_QUERY_COUNT = 512;
  private static final int MAX_QUERY_COUNT = 2048;

  private final Map<Integer, Integer> countsByEnvironment = new HashMap<>();
  private int queryCount;

  /** Returns a slot that the caller must close, or throws a retryable error. */
  public synchronized Service admitQuery(int environmentId) {
    if (countsByEnvironment.getOrDefault(environmentId, 0) >= MAX_ENVIRONMENT_QUERY_COUNT) {
      throw new BatonException(
          ErrorCode.THROTTLED,
          "the environment already has " + MAX_ENVIRONMENT_QUERY_COUNT + " queries in progress");
    }
    if (queryCount >= MAX_QUERY_COUNT) {
      throw new UnavailableException(
          "the node already has " + MAX_QUERY_COUNT + " queries in progress");
    }
    adjustCounts(environmentId, 1);
    return () -> adjustCounts(environmentId, -1);
  }

  private synchronized void adjustCounts(int environmentId, int change) {
    queryCount += change;
    countsByEnvironment.merge(environmentId, change, Integer::sum);
    countsByEnvironment.remove(environmentId, 0);
  }
}
