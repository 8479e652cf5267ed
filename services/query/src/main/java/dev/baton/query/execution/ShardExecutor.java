package dev.baton.query.execution;

import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.query.limits.QueryScheduler;
import dev.baton.query.protocol.ShardReply;
import dev.baton.query.protocol.ShardRequest;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.Shards;
import dev.baton.transport.rpc.RpcRouter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves coordinators' requests from this node's replicas. Thread-safe and non-blocking. */
public final class ShardExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(ShardExecutor.class);
  private static final int MAX_SCAN_COUNT = 4096;

  /** After this, the coordinator tries the other replica. */
  private static final long POSITION_WAIT_MS = 500;

  private final Shards shards;
  private final QueryScheduler scheduler;
  private final QueryMemoryPool memory;

  private final Map<QueryScheduler.TaskGroup, Long> queryIdsByScan = new ConcurrentHashMap<>();

  public ShardExecutor(Shards shards, QueryScheduler scheduler, QueryMemoryPool memory) {
    this.shards = shards;
    this.scheduler = scheduler;
    this.memory = memory;
  }

  public void addMethods(RpcRouter rpc) {
    rpc.addMethod(ShardRequest.EXECUTE, this::executeRequest);
    rpc.addMethod(ShardRequest.CANCEL, this::cancelQuery);
    rpc.addMethod(ShardRequest.PROBE, CompletableFuture::completedFuture);
  }

  public CompletableFuture<ShardReply> executeRequest(ShardRequest request) {
    if (queryIdsByScan.size() >= MAX_SCAN_COUNT) {
      return CompletableFuture.failedFuture(
          new UnavailableException("it already runs " + MAX_SCAN_COUNT + " scans"));
    }
    QueryScheduler.TaskGroup tasks = scheduler.createGroup(request.timeoutMs());
    queryIdsByScan.put(tasks, request.queryId());
    return awaitMinimums(request.minimums())
        .thenCompose(_ ->
            new ShardScan(request, shards, tasks, memory.openReservation())
                .start(scheduler.threadCount()))
        .whenComplete((_, failure) -> {
          queryIdsByScan.remove(tasks);
          if (failure != null) {
            logUnexpectedFailure(Futures.unwrapCause(failure));
          }
        });
  }

  /** Never fails: the scan refuses a replica that is still behind. */
  private CompletableFuture<?> awaitMinimums(List<Coverage> minimums) {
    return Futures.collectAll(
            minimums.stream()
                .map(minimum ->
                    shards.awaitPosition(
                        minimum.partition(), minimum.toPosition(), POSITION_WAIT_MS))
                .toList())
        .exceptionally(_ -> List.of());
  }

  private CompletableFuture<Boolean> cancelQuery(long queryId) {
    queryIdsByScan.forEach((tasks, id) -> {
      if (id == queryId) {
        tasks.cancelTasks(new UnavailableException("the query was cancelled"));
      }
    });
    return CompletableFuture.completedFuture(true);
  }

  private static void logUnexpectedFailure(Throwable failure) {
    if (!(failure instanceof UnavailableException || failure instanceof InvalidInputException)) {
      LOG.error("A scan failed", failure);
    }
  }
}
