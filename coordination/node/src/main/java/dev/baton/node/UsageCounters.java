package dev.baton.node;

import dev.baton.transport.rpc.RpcMethod;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** What one process has counted for each environment since it started. Thread-safe. */
public final class UsageCounters {
  /** The counts of one environment. */
  public record Counts(long refusedRequests, long queries, long queryNs) {
    public static final Counts ZERO = new Counts(0, 0, 0);

    public Counts addCounts(Counts other) {
      return new Counts(
          refusedRequests + other.refusedRequests,
          queries + other.queries,
          queryNs + other.queryNs);
    }
  }

  /** The counts by environment ID. */
  public record Report(Map<Integer, Counts> environments) {}

  /** Served by ingest and query nodes. The request is the caller's name. */
  public static final RpcMethod<String, Report> METHOD =
      RpcMethod.ofJson("node.usage", String.class, Report.class);

  private final Map<Integer, Counts> countsById = new ConcurrentHashMap<>();

  public void serveMethod(NodeContext node) {
    node.rpc().addMethod(METHOD, _ -> CompletableFuture.completedFuture(new Report(countsById)));
  }

  public void countRefusal(int environmentId) {
    countsById.merge(environmentId, new Counts(1, 0, 0), Counts::addCounts);
  }

  public void countQuery(int environmentId, long durationNs) {
    countsById.merge(environmentId, new Counts(0, 1, durationNs), Counts::addCounts);
  }
}
