package dev.baton.transport.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The methods of a node's internal port, which admits only members of the cluster. */
public interface RpcRouter {
  /**
   * Serves {@code method}. {@code handler} runs on a network thread, in the order in which the
   * connection's requests were sent, and must not block. Until then, calls fail as unavailable.
   */
  <Q, R> void addMethod(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
}
