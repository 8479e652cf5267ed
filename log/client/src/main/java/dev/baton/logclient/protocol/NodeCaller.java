package dev.baton.logclient.protocol;

import dev.baton.common.UnavailableException;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.node.NodeCalls;
import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.PacketLoss;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Calls nodes by name, directly or through a relay, and acts as a relay. Thread-safe. */
public final class NodeCaller {
  private static final int MAX_RELAYED_BYTES = 32 << 20;

  private final NodeCalls calls;
  private final Semaphore relayedBytes = new Semaphore(MAX_RELAYED_BYTES);
  private volatile Map<String, String> relaysByTarget = Map.of();

  public NodeCaller(RpcClient rpc, TableCache<NodeInfo> nodes) {
    calls = new NodeCalls(rpc, nodes);
  }

  /** Sets the relays that this process uses for its own calls. */
  void setRelays(Map<String, String> relays) {
    relaysByTarget = relays;
  }

  List<String> listRelayedNodes() {
    return List.copyOf(relaysByTarget.keySet());
  }

  PacketLoss getPacketLoss(String nodeName) {
    return calls.getPacketLoss(nodeName);
  }

  boolean isRegistered(String nodeName) {
    return calls.nodes().getEntry(nodeName).isPresent();
  }

  public <Q, R> CompletableFuture<R> callDirectly(
      String target, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return calls.callNode(target, method, request, timeoutMs);
  }

  public <Q, R> CompletableFuture<R> callThroughRelay(
      String relay, String target, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    boolean carriesBatches =
        method.equals(WriterMethods.APPEND) || method.equals(WriterMethods.READ);
    byte[] payload = method.requestCodec().encoder().apply(request);
    return callDirectly(
            relay,
            carriesBatches ? WriterMethods.RELAY_BATCHES : WriterMethods.RELAY,
            new RelayRequest(target, method.name(), timeoutMs, false, payload),
            timeoutMs)
        .thenApply(method.replyCodec().decoder());
  }

  /** Serves {@link WriterMethods#RELAY}. */
  CompletableFuture<byte[]> relayCall(RelayRequest request) {
    return request.isPing()
        ? CompletableFuture.completedFuture(request.payload())
        : forwardRequest(WriterMethods.RELAY, request);
  }

  /** Serves {@link WriterMethods#RELAY_BATCHES}. */
  CompletableFuture<byte[]> relayBatches(RelayRequest request) {
    int byteCount = Math.min(request.payload().length, MAX_RELAYED_BYTES / 2);
    if (!relayedBytes.tryAcquire(byteCount)) {
      return CompletableFuture.failedFuture(
          new UnavailableException(
              "the relay's queue has reached its limit of " + MAX_RELAYED_BYTES + " bytes"));
    }
    return forwardRequest(WriterMethods.RELAY_BATCHES, request)
        .whenComplete((_, _) -> relayedBytes.release(byteCount));
  }

  private CompletableFuture<byte[]> forwardRequest(
      RpcMethod<RelayRequest, byte[]> relayMethod, RelayRequest request) {
    String relay = request.isLastRelay() ? null : relaysByTarget.get(request.target());
    return relay == null
        ? callDirectly(
            request.target(),
            new RpcMethod<>(request.methodName(), Codec.BYTES, Codec.BYTES),
            request.payload(),
            request.timeoutMs())
        : callDirectly(
            relay,
            relayMethod,
            new RelayRequest(
                request.target(),
                request.methodName(),
                request.timeoutMs(),
                true,
                request.payload()),
            request.timeoutMs());
  }
}
