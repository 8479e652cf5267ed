package dev.baton.node;

import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the wall clocks of the controllers, which are in three zones. Thread-safe. */
public final class WallClocks {
  /**
   * Answers with Unix time in milliseconds. The request is the callee's name. Needs {@code
   * Feature.WALL_CLOCKS}.
   */
  public static final RpcMethod<String, Long> METHOD =
      RpcMethod.ofJson("node.wall-clock", String.class, Long.class);

  private static final long TIMEOUT_MS = 2_000;

  private WallClocks() {}

  /** Returns one call for each controller of {@code nodes}. */
  public static List<CompletableFuture<Long>> readControllerClocks(
      RpcClient rpc, Collection<NodeInfo> nodes) {
    return nodes.stream()
        .filter(node -> node.role() == Role.CONTROLLER)
        .map(node -> rpc.call(node.rpcEndpoint(), METHOD, node.name(), TIMEOUT_MS))
        .toList();
  }
}
