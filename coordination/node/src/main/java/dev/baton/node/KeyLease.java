package dev.baton.node;

import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.ApiKey;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Tables;
import dev.baton.transport.rpc.RpcMethod;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Tells a node whose caches are not current which of its keys have been revoked. It follows the
 * peer with the newest environments, and its lease lasts while a majority of the query nodes has
 * nothing newer. Thread-safe.
 */
public final class KeyLease {
  public static final long DURATION_MS = 1_500;
  public static final long RENEWAL_INTERVAL_MS = 400;

  /** Outlasts one renewal that waits for a timeout. */
  private static final long WAIT_TIMEOUT_MS = PeerPoller.TIMEOUT_MS + 2 * RENEWAL_INTERVAL_MS;

  /** The reply is the transaction ID of the newest keys that the callee knows. */
  private static final RpcMethod<Boolean, Long> READ_ZXID =
      RpcMethod.ofJson("node.keys-zxid", Boolean.class, Long.class);

  private static final RpcMethod<Boolean, ValidKeys> READ_KEYS =
      RpcMethod.ofJson("node.keys", Boolean.class, ValidKeys.class);

  /** Has no key that was revoked up to transaction {@code zxid}. */
  record ValidKeys(long zxid, Set<String> ids) {}

  private final MetadataStore metadata;
  private final TableCache<Environment> environments;
  private final PeerPoller peerPoller;
  private volatile ValidKeys fetched = new ValidKeys(Long.MIN_VALUE, Set.of());
  private volatile long expiryMs = Long.MIN_VALUE;

  KeyLease(NodeContext node) {
    metadata = node.cluster().metadata();
    environments = node.cluster().awaitTable(Tables.ENVIRONMENTS);
    peerPoller =
        new PeerPoller(
            node.cluster().rpc(),
            node.cluster().metadata(),
            node.cluster().awaitTable(Tables.NODES));
    node.rpc()
        .addMethod(
            PeerPoller.READ_RESTORE_TIME,
            _ -> CompletableFuture.completedFuture(metadata.getRestoreTimeMs()));
    node.rpc().addMethod(READ_ZXID, _ -> CompletableFuture.completedFuture(getNewestZxid()));
    node.rpc()
        .addMethod(
            READ_KEYS,
            _ -> CompletableFuture.supplyAsync(this::listNewestKeys, Thread::startVirtualThread));
  }

  /** Blocks. One thread calls this every {@link #RENEWAL_INTERVAL_MS}. */
  public void renewLease() {
    if (metadata.areCachesCurrent()) {
      return;
    }
    long startMs = ThreadEventLoop.readMonotonicMs();
    Map<NodeInfo, Long> zxids = new ConcurrentHashMap<>();
    boolean hasMajority = peerPoller.askPeers(READ_ZXID, true, zxids::put).join();
    zxids.entrySet().stream()
        .filter(entry -> entry.getValue() > getNewestZxid())
        .max(Map.Entry.comparingByValue())
        .ifPresent(newest -> fetchKeys(newest.getKey()));
    if (hasMajority) {
      expiryMs = startMs + DURATION_MS;
    }
  }

  /** Blocks until the controllers or the peers vouch for this node's keys. */
  void awaitLease() {
    if (!Polling.waitUntil(
        WAIT_TIMEOUT_MS,
        () -> metadata.areCachesCurrent() || ThreadEventLoop.readMonotonicMs() < expiryMs)) {
      throw new UnavailableException(
          "neither a controller nor a majority of the query nodes confirms that the key is still valid; ask another node");
    }
  }

  /** Returns whether a peer with newer environments lacks {@code key}, which is cached here. */
  boolean isRevoked(ApiKey key) {
    ValidKeys keys = fetched;
    return keys.zxid() > environments.getZxid() && !keys.ids().contains(key.computeId());
  }

  private void fetchKeys(NodeInfo peer) {
    expiryMs = Long.MIN_VALUE;
    fetched =
        Futures.awaitResult(
            peerPoller.rpc().call(peer.rpcEndpoint(), READ_KEYS, true, PeerPoller.TIMEOUT_MS));
  }

  private long getNewestZxid() {
    return Math.max(fetched.zxid(), environments.getZxid());
  }

  private ValidKeys listNewestKeys() {
    ValidKeys keys = fetched;
    long zxid = environments.getZxid();
    return keys.zxid() > zxid
        ? keys
        : new ValidKeys(
            zxid,
            environments.listValues().stream()
                .flatMap(environment -> environment.keys().stream())
                .map(ApiKey::computeId)
                .collect(Collectors.toSet()));
  }
}
