package dev.baton.controller.switching;

import dev.baton.logclient.protocol.HandoffCommand;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.transport.rpc.RpcClient;
import java.util.concurrent.CompletableFuture;

/** Delivers handoff commands to writers. */
@FunctionalInterface
public interface HandoffSender {
  long TIMEOUT_MS = 4_000;

  /** Completes as {@link HandoffCommand#METHOD} does, within {@link #TIMEOUT_MS}. */
  CompletableFuture<Integer> sendHandoff(NodeInfo writer, HandoffCommand command);

  static HandoffSender overRpc(RpcClient rpc) {
    return (writer, command) ->
        rpc.call(writer.rpcEndpoint(), HandoffCommand.METHOD, command, TIMEOUT_MS);
  }
}
