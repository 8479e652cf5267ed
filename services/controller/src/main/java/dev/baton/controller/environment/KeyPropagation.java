package dev.baton.controller.environment;

import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.Role;
import dev.baton.node.KeyAuthenticator;
import dev.baton.transport.rpc.RpcClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until changed keys are in effect on the nodes that accept keys. Thread-safe and blocking.
 */
public final class KeyPropagation {
  private static final Logger LOG = LoggerFactory.getLogger(KeyPropagation.class);
  private static final long CALL_TIMEOUT_MS = 1_000;

  /** A node that answers polls but lacks a change for this long is cut off from the metadata. */
  private static final long TIMEOUT_MS = 10_000;

  private final RpcClient rpc;
  private final Supplier<List<NodeObservation>> nodes;

  public KeyPropagation(RpcClient rpc, Supplier<List<NodeObservation>> nodes) {
    this.rpc = rpc;
    this.nodes = nodes;
  }

  /** Returns once every healthy ingest and query node has the environments at {@code versions}. */
  public void awaitVersions(Map<String, Long> versions) {
    KeyAuthenticator.EnvironmentVersions request =
        new KeyAuthenticator.EnvironmentVersions(versions);
    Set<String> pendingNodes = ConcurrentHashMap.newKeySet();
    nodes.get().stream()
        .filter(node -> node.info().role() == Role.INGEST || node.info().role() == Role.QUERY)
        .forEach(node -> pendingNodes.add(node.name()));
    if (!Polling.waitUntil(TIMEOUT_MS, () -> pollNodes(request, pendingNodes))) {
      LOG.warn("Nodes {} have not loaded a change of keys within {} ms", pendingNodes, TIMEOUT_MS);
    }
  }

  private boolean pollNodes(
      KeyAuthenticator.EnvironmentVersions request, Set<String> pendingNodes) {
    List<CompletableFuture<Void>> calls =
        nodes.get().stream()
            .filter(node -> pendingNodes.contains(node.name()))
            .map(node ->
                rpc.call(
                        node.info().rpcEndpoint(),
                        KeyAuthenticator.HAS_VERSIONS,
                        request,
                        CALL_TIMEOUT_MS)
                    .exceptionally(_ -> !node.isRunning())
                    .thenAccept(isDone -> {
                      if (isDone) {
                        pendingNodes.remove(node.name());
                      }
                    }))
            .toList();
    Futures.awaitResult(Futures.collectAll(calls));
    return pendingNodes.isEmpty();
  }
}
