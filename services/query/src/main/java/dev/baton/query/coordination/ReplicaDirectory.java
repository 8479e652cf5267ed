package dev.baton.query.coordination;

import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.query.protocol.ShardReply;
import dev.baton.query.protocol.ShardRequest;
import dev.baton.transport.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds and calls the nodes that hold replicas, and remembers the unresponsive ones. Owned by the
 * coordinator's loop.
 */
final class ReplicaDirectory {
  private static final long PROBE_TIMEOUT_MS = 200;

  private final ClusterAccess cluster;
  private final EventLoop loop;
  private final Coordinator.LocalNode localNode;
  private final TableCache<Placement> placements;
  private final TableCache<NodeInfo> nodes;
  private final Set<String> suspectedNodes = new HashSet<>();
  private final Map<String, CompletableFuture<Boolean>> probes = new HashMap<>();

  ReplicaDirectory(ClusterAccess cluster, EventLoop loop, Coordinator.LocalNode localNode) {
    this.localNode = localNode;
    this.cluster = cluster;
    this.loop = loop;
    this.placements = cluster.awaitTable(Tables.PLACEMENTS);
    this.nodes = cluster.awaitTable(Tables.NODES);
  }

  /** Returns the nodes of {@code partition}, the one in this zone first. */
  List<String> listReplicas(int partition) {
    List<String> ordered = new ArrayList<>();
    for (String node : placements.getValue(partition).map(Placement::replicas).orElse(List.of())) {
      boolean isInZone =
          nodes.getValue(node).filter(info -> info.zone().equals(cluster.zone())).isPresent();
      ordered.add(isInZone ? 0 : ordered.size(), node);
    }
    return ordered;
  }

  CompletableFuture<ShardReply> executeRequest(String node, ShardRequest request, long timeoutMs) {
    return node.equals(localNode.name())
        ? localNode.executor().apply(request)
        : callNode(node, ShardRequest.EXECUTE, request, timeoutMs);
  }

  /** A suspected node is only tried last, so a wrong suspicion costs no answer. */
  boolean isSuspected(String node) {
    return suspectedNodes.contains(node);
  }

  void probeSuspectedNodes() {
    suspectedNodes.forEach(this::probeNode);
  }

  /**
   * Checks that {@code node} responds, and updates its suspicion. Concurrent callers share one
   * probe.
   */
  CompletableFuture<Boolean> probeNode(String node) {
    CompletableFuture<Boolean> probe = probes.get(node);
    if (probe == null || probe.isDone()) {
      probe = callNode(node, ShardRequest.PROBE, true, PROBE_TIMEOUT_MS);
      probes.put(node, probe);
      loop.onCompletion(probe, _ -> suspectedNodes.remove(node), _ -> suspectedNodes.add(node));
    }
    return probe;
  }

  <Q, R> CompletableFuture<R> callNode(
      String node, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return nodes
        .getValue(node)
        .map(info -> cluster.rpc().call(info.rpcEndpoint(), method, request, timeoutMs))
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new UnavailableException("node " + node + " is not registered")));
  }
}
