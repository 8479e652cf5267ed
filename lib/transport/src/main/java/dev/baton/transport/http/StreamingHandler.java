package dev.baton.transport.http;

import java.util.function.Consumer;

/** A route that sees the request head before the body is read. It must not block. */
@FunctionalInterface
public interface StreamingHandler {
  /**
   * Returns the receiver of the body. Runs on a network thread.
   *
   * @param responder sends the response, from any thread; calls after the first have no effect. If
   *     the body is still arriving, the rest of it is discarded.
   */
  BodyReceiver startRequest(RequestHead head, Consumer<HttpResponse> responder);
}
