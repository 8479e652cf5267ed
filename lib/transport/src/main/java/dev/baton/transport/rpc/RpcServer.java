package dev.baton.transport.rpc;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Endpoint;
import dev.baton.common.MemberCertificates;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.transport.ConnectionMemory;
import dev.baton.transport.Listener;
import dev.baton.transport.NetworkThreads;
import dev.baton.transport.TlsContexts;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A node's internal port. */
public final class RpcServer implements RpcRouter, Service {
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();
  private final Listener listener;

  private RpcServer(Endpoint bind, ClusterCredentials credentials, NetworkThreads threads) {
    Handshake handshake = new Handshake(credentials);
    MemberCertificates tls = credentials.certificates();
    listener =
        new Listener(
            bind,
            tls == null ? null : TlsContexts.createForRpcServer(tls),
            threads,
            new ConnectionMemory(),
            pipeline -> pipeline.addLast(new ServerConnection(handshake, this::dispatchCall)));
  }

  /** Returns once {@code bind} is listening. */
  public static RpcServer start(
      Endpoint bind, ClusterCredentials credentials, NetworkThreads threads) {
    return new RpcServer(bind, credentials, threads);
  }

  /** Returns the message with which every release fails a call of a method that it lacks. */
  public static String describeMissingMethod(String methodName) {
    return "the node does not serve " + methodName;
  }

  @Override
  public <Q, R> void addMethod(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(method.name(), method.wrapHandler(handler));
  }

  @Override
  public void close() {
    listener.close();
  }

  private CompletableFuture<byte[]> dispatchCall(String methodName, byte[] request) {
    Function<byte[], CompletableFuture<byte[]>> handler = handlers.get(methodName);
    if (handler == null) {
      return CompletableFuture.failedFuture(
          new UnavailableException(describeMissingMethod(methodName)));
    }
    try {
      return handler.apply(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
