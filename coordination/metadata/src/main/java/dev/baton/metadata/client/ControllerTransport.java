package dev.baton.metadata.client;

import dev.baton.common.Endpoint;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.transport.rpc.RpcClient;
import java.util.concurrent.CompletableFuture;

/** Sends one request to one controller. */
interface ControllerTransport {
  CompletableFuture<MetadataReply> callController(
      Endpoint controller, MetadataRequest request, long timeoutMs);

  static ControllerTransport overRpc(RpcClient rpc) {
    return (controller, request, timeoutMs) ->
        rpc.call(controller, MetadataProtocol.METHOD, request, timeoutMs);
  }
}
