package dev.baton.bench.event;

/**
 * A request body, and what it must add to every count.
 *
 * @param path the request path, for gRPC too
 * @param body the message without gRPC framing
 * @param outcomeKeys for each event, its service's index times {@link Outcome#COUNT} plus its
 *     outcome's index, or {@link #NO_OUTCOME}
 */
public record GeneratedBatch(
    long id,
    WireFormat format,
    Signal signal,
    String path,
    byte[] body,
    boolean isGzipped,
    long fingerprintSum,
    short[] outcomeKeys) {
  /** The key of a span event, which no rule matches. */
  public static final short NO_OUTCOME = -1;

  public int getEventCount() {
    return outcomeKeys.length;
  }

  public String getContentType() {
    return switch (format) {
      case OTLP_HTTP -> "application/x-protobuf";
      case OTLP_GRPC -> "application/grpc";
      case EVENTS_JSON -> "application/json";
    };
  }
}
