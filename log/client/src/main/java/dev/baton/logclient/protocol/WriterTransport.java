package dev.baton.logclient.protocol;

import static java.util.Objects.requireNonNull;

import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeContext;
import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls ingest nodes by name, and serves this node's methods on its loop. A call to this node
 * itself skips encoding and the network. Confined to the loop.
 */
public final class WriterTransport {
  private final EventLoop loop;
  private final RpcClient rpc;
  private final TableCache<NodeInfo> nodes;
  private final Map<RpcMethod<?, ?>, Function<?, ?>> localHandlers = new HashMap<>();
  private @Nullable String localNode;

  /** Blocks until the node registry has loaded. */
  public WriterTransport(EventLoop loop, ClusterAccess cluster) {
    this.loop = loop;
    this.rpc = cluster.rpc();
    this.nodes = cluster.awaitTable(Tables.NODES);
  }

  public <Q, R> void serveMethod(
      NodeContext node, RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    addLocalHandler(node, method, handler);
    node.rpc().addMethod(method, getLocalHandler(method));
  }

  /** Serves the two methods that share a name. */
  public void serveProducerMethods(
      NodeContext node,
      Function<AppendRequest, CompletableFuture<AppendReply>> appendHandler,
      Function<List<TailRequest>, CompletableFuture<List<TailReply>>> lookupHandler) {
    addLocalHandler(node, WriterMethods.APPEND, appendHandler);
    addLocalHandler(node, WriterMethods.LOOKUP, lookupHandler);
    node.rpc()
        .addMethod(
            new RpcMethod<>(WriterMethods.APPEND.name(), Codec.BYTES, Codec.BYTES),
            bytes ->
                switch (ProducerRequest.readFrom(ByteBuffer.wrap(bytes))) {
                  case AppendRequest append -> handleAndEncode(WriterMethods.APPEND, append);
                  case ProducerRequest.Lookup lookup ->
                      handleAndEncode(WriterMethods.LOOKUP, lookup.requests());
                });
  }

  public <Q, R> CompletableFuture<R> callNode(
      String nodeName, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    if (nodeName.equals(localNode)) {
      return getLocalHandler(method).apply(request);
    }
    return nodes
        .getValue(nodeName)
        .map(node -> rpc.call(node.rpcEndpoint(), method, request, timeoutMs))
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new UnavailableException("node \"" + nodeName + "\" is not registered")));
  }

  @SuppressWarnings("unchecked") // serveMethod stores each handler under the method of its types.
  private <Q, R> Function<Q, CompletableFuture<R>> getLocalHandler(RpcMethod<Q, R> method) {
    return (Function<Q, CompletableFuture<R>>) requireNonNull(localHandlers.get(method));
  }

  private <Q, R> void addLocalHandler(
      NodeContext node, RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    Function<Q, CompletableFuture<R>> handlerOnLoop =
        request -> {
          CompletableFuture<CompletableFuture<R>> reply = new CompletableFuture<>();
          loop.execute(() -> reply.complete(handler.apply(request)));
          return reply.thenCompose(Function.identity());
        };
    localNode = node.self().name();
    localHandlers.put(method, handlerOnLoop);
  }

  private <Q, R> CompletableFuture<byte[]> handleAndEncode(RpcMethod<Q, R> method, Q request) {
    return getLocalHandler(method).apply(request).thenApply(method.replyCodec().encoder());
  }
}
