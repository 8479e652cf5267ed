package dev.baton.writer;

import dev.baton.common.EventLoop;
import dev.baton.common.Service;
import dev.baton.log.PartitionedLog;
import dev.baton.log.segment.SegmentStores;
import dev.baton.log.write.WriterLimits;
import dev.baton.node.NodeContext;
import dev.baton.writer.client.ForwardingLog;
import dev.baton.writer.host.HostContext;
import dev.baton.writer.host.WriterNode;
import java.security.SecureRandom;

/** Runs an ingest node's writers and standbys, and its connection to the log, on one loop. */
public final class WriterHost implements Service {

  private final ForwardingLog log;
  private final WriterNode writers;

  private WriterHost(NodeContext node, EventLoop loop, SegmentStores stores) {
    log = new ForwardingLog(loop, new SecureRandom(), node.cluster(), stores);
    writers =
        new WriterNode(
            HostContext.create(node, loop, new SecureRandom(), stores, log, WriterLimits.DEFAULT),
            node);
  }

  /** Blocks until a controller has created the cluster. */
  public static WriterHost start(NodeContext node, EventLoop loop, SegmentStores stores) {
    return new WriterHost(node, loop, stores);
  }

  public PartitionedLog log() {
    return log;
  }

  /** Hands every partition to a standby first, for as long as that makes progress. */
  @Override
  public void close() {
    writers.stopNode().join();
    log.close();
  }
}
