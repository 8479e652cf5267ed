package dev.baton.transport.http;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps exceptions to HTTP statuses and JSON error bodies. */
public final class HttpErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HttpErrors.class);

  private HttpErrors() {}

  /** A gRPC client would not retry an error that has only an HTTP status. */
  static HttpResponse toResponse(HttpException error, @Nullable CharSequence requestContentType) {
    return GrpcResponses.isGrpcContentType(requestContentType)
        ? GrpcResponses.createErrorReply(error)
        : toJsonResponse(error);
  }

  /** Returns the status and message for {@code failure}. An unexpected type is logged. */
  public static HttpException classifyFailure(Throwable failure) {
    Throwable cause = Futures.unwrapCause(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case HttpException error -> error;
      case InvalidInputException _ -> new HttpException(400, message);
      case ConflictException _ -> new HttpException(409, message);
      case UnavailableException _ -> new HttpException(503, message);
      default -> {
        LOG.error("A request handler failed", cause);
        yield new HttpException(500, "internal error; the node's log has the details");
      }
    };
  }

  /** Returns whether a client should send the request again. */
  public static boolean isRetryable(int status) {
    return status == 429 || status == 503;
  }

  /** Returns {@code {"error": message}} with the status of {@code error}. */
  public static HttpResponse toJsonResponse(HttpException error) {
    HttpResponse response =
        HttpResponse.ofJson(error.status(), Map.of("error", String.valueOf(error.getMessage())));
    return isRetryable(error.status()) ? response.withHeader("retry-after", "1") : response;
  }
}
