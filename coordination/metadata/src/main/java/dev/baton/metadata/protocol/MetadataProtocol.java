package dev.baton.metadata.protocol;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import dev.baton.common.Json;
import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.RpcMethod;
import java.io.IOException;
import java.io.UncheckedIOException;

/** How nodes call the controllers for metadata. */
public final class MetadataProtocol {
  /** Ends the refusal of a process whose caches precede a restore, in every release. */
  public static final String RESTART_ADVICE = "was running; restart it";

  private static final ObjectMapper MAPPER = Json.buildMapper(CBORMapper.builder());

  /** One method for all requests, so that a single idle connection is ready for any of them. */
  public static final RpcMethod<MetadataRequest, MetadataReply> METHOD =
      new RpcMethod<>(
          "metadata", createCodec(MetadataRequest.class), createCodec(MetadataReply.class));

  private MetadataProtocol() {}

  public static <T> Codec<T> createCodec(Class<T> type) {
    return new Codec<>(MetadataProtocol::encodeMessage, bytes -> Json.parse(MAPPER, bytes, type));
  }

  private static byte[] encodeMessage(Object message) {
    try {
      return MAPPER.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
