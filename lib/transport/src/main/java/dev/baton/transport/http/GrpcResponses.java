package dev.baton.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.BatonException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The responses of unary gRPC calls. */
public final class GrpcResponses {
  /** A message is preceded by a compression flag and a 32-bit length. */
  public static final int MESSAGE_PREFIX_BYTES = 5;

  private static final String CONTENT_TYPE = "application/grpc";
  private static final int MAX_MESSAGE_CHARS = 1_500;

  private GrpcResponses() {}

  /** Returns whether {@code head} starts a gRPC call. */
  public static boolean isGrpcRequest(RequestHead head) {
    return isGrpcContentType(head.header("content-type"));
  }

  static boolean isGrpcContentType(@Nullable CharSequence contentType) {
    return contentType != null && contentType.toString().startsWith(CONTENT_TYPE);
  }

  /** Returns a {@code grpc.health.v1.HealthCheckResponse}: SERVING or NOT_SERVING. */
  public static HttpResponse createHealthReply(boolean isServing) {
    byte statusTag = 8;
    return createReply(new byte[] {statusTag, (byte) (isServing ? 1 : 2)});
  }

  /** Returns status OK with the encoded {@code message}. */
  public static HttpResponse createReply(byte[] message) {
    return new HttpResponse(
        200,
        Map.of("content-type", CONTENT_TYPE),
        ByteBuffer.allocate(MESSAGE_PREFIX_BYTES + message.length)
            .put((byte) 0)
            .putInt(message.length)
            .put(message)
            .array(),
        Map.of("grpc-status", "0"));
  }

  /** Returns a trailers-only response, in which the status travels in the headers. */
  public static HttpResponse createErrorReply(BatonException error) {
    return new HttpResponse(
        200,
        Map.of(
            "content-type",
            CONTENT_TYPE,
            "grpc-status",
            Integer.toString(toGrpcCode(HttpErrors.toStatus(error))),
            "grpc-message",
            encodeMessage(String.valueOf(error.getMessage()))),
        new byte[0]);
  }

  /** Returns the gRPC code that clients retry exactly if they would retry {@code httpStatus}. */
  public static int toGrpcCode(int httpStatus) {
    return switch (httpStatus) {
      case 400 -> 3; // INVALID_ARGUMENT
      case 401 -> 16; // UNAUTHENTICATED
      case 404, 405, 415 -> 12; // UNIMPLEMENTED
      case 413 -> 8; // RESOURCE_EXHAUSTED
      case 408, 429, 503 -> 14; // UNAVAILABLE
      default -> 13; // INTERNAL
    };
  }

  private static String encodeMessage(String message) {
    StringBuilder encoded = new StringBuilder();
    for (byte value : message.getBytes(UTF_8)) {
      boolean startsCharacter = (value & 0xc0) != 0x80;
      if (startsCharacter && encoded.length() >= MAX_MESSAGE_CHARS) {
        break;
      }
      if (value >= ' ' && value <= '~' && value != '%') {
        encoded.append((char) value);
      } else {
        encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits(value));
      }
    }
    return encoded.toString().strip();
  }
}
