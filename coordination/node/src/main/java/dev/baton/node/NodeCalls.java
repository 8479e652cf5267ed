package dev.baton.node;

import dev.baton.common.UnavailableException;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.transport.rpc.PacketLoss;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;

/** Calls registered nodes by name. Thread-safe. */
public record NodeCalls(RpcClient rpc, TableCache<NodeInfo> nodes) {
  public <Q, R> CompletableFuture<R> callNode(
      String nodeName, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return nodes
        .getValue(nodeName)
        .map(node -> rpc.call(node.rpcEndpoint(), method, request, timeoutMs))
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new UnavailableException("node " + nodeName + " is not registered")));
  }

  public PacketLoss getPacketLoss(String nodeName) {
    return nodes
        .getValue(nodeName)
        .map(node -> rpc.getPacketLoss(node.rpcEndpoint()))
        .orElse(PacketLoss.UNMEASURED);
  }
}
