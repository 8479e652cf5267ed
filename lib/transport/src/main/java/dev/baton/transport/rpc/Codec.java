package dev.baton.transport.rpc;

import dev.baton.common.Json;
import java.util.function.Function;

/** Converts messages of one type to and from bytes. */
public record Codec<T>(Function<T, byte[]> encoder, Function<byte[], T> decoder) {
  public static final Codec<byte[]> BYTES = new Codec<>(bytes -> bytes, bytes -> bytes);

  public static <T> Codec<T> ofJson(Class<T> type) {
    return new Codec<>(Json::toBytes, bytes -> Json.parse(bytes, type));
  }
}
