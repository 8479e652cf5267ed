package dev.baton.transport.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * An internal call with request type {@code Q} and reply type {@code R}, named like {@code
 * writer.append}.
 */
public record RpcMethod<Q, R>(String name, Codec<Q> requestCodec, Codec<R> replyCodec) {
  public static <Q, R> RpcMethod<Q, R> ofJson(
      String name, Class<Q> requestType, Class<R> replyType) {
    return new RpcMethod<>(name, Codec.ofJson(requestType), Codec.ofJson(replyType));
  }

  /** Returns {@code handler} as a function from an encoded request to an encoded reply. */
  public Function<byte[], CompletableFuture<byte[]>> wrapHandler(
      Function<Q, CompletableFuture<R>> handler) {
    return request ->
        handler.apply(requestCodec.decoder().apply(request)).thenApply(replyCodec.encoder());
  }
}
