package dev.baton.node;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import dev.baton.transport.rpc.RpcServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Asks the ingest and query nodes what this node has missed while no controller answers it. Such a
 * node may not know the feature level either, so it sends its request at any level. Thread-safe and
 * non-blocking.
 */
record PeerPoller(RpcClient rpc, MetadataStore metadata, TableCache<NodeInfo> nodes) {
  static final long TIMEOUT_MS = 2_000;

  /** The reply is {@link MetadataStore#getRestoreTimeMs}. */
  static final RpcMethod<Boolean, Long> READ_RESTORE_TIME =
      RpcMethod.ofJson("node.restore-time", Boolean.class, Long.class);

  /** How long the other nodes are awaited once the majority has replied. */
  private static final long GRACE_PERIOD_MS = 200;

  /**
   * Passes each reply to {@code listener}, and completes with whether a majority of the query nodes
   * has replied. A running node of a release without {@code method} counts too.
   */
  <Q, R> CompletableFuture<Boolean> askPeers(
      RpcMethod<Q, R> method, Q request, BiConsumer<NodeInfo, R> listener) {
    List<NodeInfo> peers = nodes.listValues();
    long majority = peers.stream().filter(peer -> peer.role() == Role.QUERY).count() / 2 + 1;
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    AtomicInteger replyCount = new AtomicInteger();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (NodeInfo peer : peers) {
      if (peer.role() == Role.QUERY || peer.role() == Role.INGEST) {
        calls.add(
            rpc.call(peer.rpcEndpoint(), method, request, TIMEOUT_MS)
                .thenAcceptBoth(
                    requireSameRestore(peer), (reply, _) -> listener.accept(peer, reply))
                .exceptionallyCompose(failure -> checkEarlierRelease(peer, method, failure))
                .thenRun(() -> {
                  if (peer.role() == Role.QUERY && replyCount.incrementAndGet() == majority) {
                    result.completeOnTimeout(true, GRACE_PERIOD_MS, TimeUnit.MILLISECONDS);
                  }
                }));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> result.complete(replyCount.get() >= majority));
    return result;
  }

  /** A restore issues transaction IDs and versions again, so those of another mean nothing here. */
  private CompletableFuture<Void> requireSameRestore(NodeInfo peer) {
    return rpc.call(peer.rpcEndpoint(), READ_RESTORE_TIME, true, TIMEOUT_MS)
        .thenAccept(timeMs -> {
          if (timeMs != metadata.getRestoreTimeMs()) {
            throw new UnavailableException(
                "node " + peer.name() + " has the metadata of another restore");
          }
        })
        .exceptionallyCompose(failure ->
            isMissingMethod(READ_RESTORE_TIME, failure)
                ? CompletableFuture.allOf()
                : CompletableFuture.failedFuture(failure));
  }

  private static boolean isMissingMethod(RpcMethod<?, ?> method, Throwable failure) {
    return RpcServer.describeMissingMethod(method.name())
        .equals(Futures.unwrapCause(failure).getMessage());
  }

  /** A starting node lacks {@code method} too, but also the one that every release serves. */
  private CompletableFuture<Void> checkEarlierRelease(
      NodeInfo peer, RpcMethod<?, ?> method, Throwable failure) {
    return isMissingMethod(method, failure)
        ? rpc.call(
                peer.rpcEndpoint(),
                KeyAuthenticator.HAS_VERSIONS,
                new KeyAuthenticator.EnvironmentVersions(Map.of()),
                TIMEOUT_MS)
            .thenAccept(_ -> {})
        : CompletableFuture.failedFuture(failure);
  }
}
