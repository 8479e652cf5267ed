package dev.baton.transport.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A request with its whole body. */
public interface HttpRequest extends RequestHead {
  /** Throws {@code UnavailableException} if the credentials were unknown when the head arrived. */
  byte[] body();

  /**
   * Completes, on a network thread, if the client disconnects or resets its stream before the
   * response.
   */
  default CompletionStage<Void> abandonment() {
    return new CompletableFuture<>();
  }
}
