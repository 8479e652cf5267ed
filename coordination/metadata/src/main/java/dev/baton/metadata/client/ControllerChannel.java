package dev.baton.metadata.client;

import dev.baton.common.Endpoint;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.transport.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Calls one controller until the first failure. Replies that arrive after that are dropped, so two
 * attempts of an operation never interleave. Futures complete on the loop, which owns the state.
 */
final class ControllerChannel {
  private static final long CALL_TIMEOUT_MS = 30_000;

  private final Endpoint controller;
  private final RpcClient rpc;
  private final EventLoop loop;
  private final Runnable onReply;
  private final Runnable onFailure;
  private boolean isOpen = true;

  ControllerChannel(
      Endpoint controller, RpcClient rpc, EventLoop loop, Runnable onReply, Runnable onFailure) {
    this.controller = controller;
    this.rpc = rpc;
    this.loop = loop;
    this.onReply = onReply;
    this.onFailure = onFailure;
  }

  Endpoint controller() {
    return controller;
  }

  boolean isOpen() {
    return isOpen;
  }

  CompletableFuture<List<Page>> readPages(MetadataRequest request) {
    return sendRequest(request)
        .thenApply(reply -> reply.pages().stream().map(Page::decodePage).toList());
  }

  CompletableFuture<MetadataReply> sendRequest(MetadataRequest request) {
    CompletableFuture<MetadataReply> result = new CompletableFuture<>();
    loop.onCompletion(
        rpc.call(controller, MetadataProtocol.METHOD, request, CALL_TIMEOUT_MS),
        reply -> {
          if (isOpen) {
            onReply.run();
            result.complete(reply);
          } else {
            result.completeExceptionally(
                new UnavailableException("the channel to " + controller + " is closed"));
          }
        },
        failure -> {
          if (isOpen && failure instanceof UnavailableException) {
            close();
            onFailure.run();
          }
          result.completeExceptionally(failure);
        });
    return result;
  }

  void close() {
    isOpen = false;
  }
}
