package dev.baton.node;

import dev.baton.transport.rpc.RpcMethod;
import java.util.List;

/**
 * What a node tells the controller that polls it.
 *
 * @param problems the reasons why a running node is not ready
 */
public record NodeStatus(Phase phase, List<String> problems, List<PartitionStatus> partitions) {
  /** Served by every node. The request is the caller's name. */
  public static final RpcMethod<String, NodeStatus> METHOD =
      RpcMethod.ofJson("node.status", String.class, NodeStatus.class);

  /** The life cycle of a process. A stopping node takes no new partitions. */
  public enum Phase {
    STARTING,
    RUNNING,
    STOPPING
  }

  public boolean isReady() {
    return phase == Phase.RUNNING && problems.isEmpty();
  }
}
