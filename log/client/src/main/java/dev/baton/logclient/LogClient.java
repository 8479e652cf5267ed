package dev.baton.logclient;

import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.log.Batch;
import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.PartitionedLog;
import dev.baton.log.Position;
import dev.baton.log.map.FencedLog;
import dev.baton.log.segment.SegmentStores;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeHealth;
import dev.baton.transport.rpc.RpcRouter;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** A process's connection to the partitioned log, on a thread of its own. */
public final class LogClient implements PartitionedLog, Service {
  private final ThreadEventLoop loop = new ThreadEventLoop("log-client");
  private final RemotePartitionedLog log;

  private LogClient(ClusterAccess cluster, SegmentStores stores) {
    log = new RemotePartitionedLog(loop, new SecureRandom(), cluster, stores);
  }

  /** Blocks until the routes have loaded. */
  public static LogClient open(ClusterAccess cluster, SegmentStores stores) {
    return new LogClient(cluster, stores);
  }

  /** Reports the node's round trips, and makes it unready while it is starved or cut off. */
  public void reportTo(NodeHealth health) {
    log.reportTo(health);
    // This process does not poll the writers' headroom, but may share their machines.
    loop.execute(() -> log.transport().setSaturationTest(_ -> health.getHeadroom().isSaturated()));
  }

  @Override
  public CompletableFuture<Position> appendBatch(int partition, Batch batch, long timeoutMs) {
    return log.appendBatch(partition, batch, timeoutMs);
  }

  /**
   * Lets ingest nodes ask for the batch IDs that the replica view has read or saved in {@code
   * store}.
   */
  public void serveBatchIds(RpcRouter router, BatchIdStore store) {
    log.serveBatchIds(router, store);
  }

  /** Returns this log for replicas, whose reads let the writers evict records from memory. */
  public PartitionedLog createReplicaView() {
    return log.createReplicaView();
  }

  public FencedLog fencedLog() {
    return log;
  }

  @Override
  public PartitionCursor openCursor(int partition, Checkpoint from) {
    return log.openCursor(partition, from);
  }

  /** Stops the thread. Callers close their cursors and await their appends first. */
  @Override
  public void close() {
    log.close();
    loop.close();
  }
}
