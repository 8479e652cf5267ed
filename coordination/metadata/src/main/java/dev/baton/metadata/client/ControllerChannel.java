package dev.baton.metadata.client;

import dev.baton.common.Endpoint;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Calls one controller until the first failure. Replies that arrive after that are dropped, so two
 * attempts of an operation never interleave. Futures complete on the loop, which owns the state.
 */
final class ControllerChannel {
  private static final long CALL_TIMEOUT_MS = 30_000;

  private final Endpoint controller;
  private final ControllerTransport transport;
  private final EventLoop loop;
  private final Runnable onReply;
  private final Consumer<Throwable> onFailure;
  private boolean isOpen = true;

  ControllerChannel(
      Endpoint controller,
      ControllerTransport transport,
      EventLoop loop,
      Runnable onReply,
      Consumer<Throwable> onFailure) {
    this.controller = controller;
    this.transport = transport;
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
        transport.callController(controller, request, CALL_TIMEOUT_MS),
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
            onFailure.accept(failure);
          }
          result.completeExceptionally(failure);
        });
    return result;
  }

  void close() {
    isOpen = false;
  }
}
