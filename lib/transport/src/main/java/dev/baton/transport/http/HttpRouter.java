package dev.baton.transport.http;

import java.util.function.Function;

/** The paths of a node's client port. Routes may be added while the server runs. */
public interface HttpRouter {
  /**
   * Routes {@code method} on {@code pathPattern}, such as {@code /1/slos/{dataset}/{id}}, to a
   * handler that runs on a virtual thread and may block. A last placeholder such as {@code
   * {dataset...}} takes the rest of the path. Bodies are limited to 4 MiB, and are kept only for
   * the clients that a {@link ClientIdentifier} recognizes.
   *
   * <p>{@link HttpErrors} turns exceptions into replies.
   */
  void addRoute(String method, String pathPattern, Function<HttpRequest, HttpResponse> handler);

  /** Routes to a non-blocking handler, which limits the size of bodies itself. */
  void addStreamingRoute(String method, String pathPattern, StreamingHandler handler);

  /** Routes to a non-blocking handler that ignores the body. No other request can displace it. */
  default void addNonBlockingRoute(
      String method, String pathPattern, Function<RequestHead, HttpResponse> handler) {
    addStreamingRoute(
        method,
        pathPattern,
        (head, responder) -> {
          responder.accept(handler.apply(head));
          return BodyReceiver.DISCARD;
        });
  }

  /** Adds a kind of credentials, for all routes. */
  void addClientIdentifier(ClientIdentifier identifier);
}
