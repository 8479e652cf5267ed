package dev.baton.transport.http;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Futures;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps exceptions to HTTP statuses and JSON error bodies. */
public final class HttpErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HttpErrors.class);

  private HttpErrors() {}

  /** A gRPC client would not retry an error that has only an HTTP status. */
  static HttpResponse toResponse(BatonException error, @Nullable CharSequence requestContentType) {
    return GrpcResponses.isGrpcContentType(requestContentType)
        ? GrpcResponses.createErrorReply(error)
        : toJsonResponse(error);
  }

  /** Returns the code and message for {@code failure}. A fault of the server is logged. */
  public static BatonException classifyFailure(Throwable failure) {
    Throwable cause = Futures.unwrapCause(failure);
    if (cause instanceof BatonException error && toStatus(error) != 500) {
      return error;
    }
    LOG.error("A request handler failed", cause);
    return new BatonException(
        cause instanceof BatonException error ? error.code() : ErrorCode.INTERNAL,
        "internal error; the node's log has the details");
  }

  public static int toStatus(BatonException error) {
    return switch (error.code()) {
      case INVALID_INPUT -> 400;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case METHOD_NOT_ALLOWED -> 405;
      case REQUEST_TIMEOUT -> 408;
      case CONFLICT, UPGRADE_NOT_FINALIZED -> 409;
      case TOO_LARGE -> 413;
      case UNSUPPORTED_ENCODING -> 415;
      case THROTTLED -> 429;
      case CORRUPT_DATA, UNSUPPORTED_VERSION, INTERNAL -> 500;
      case UNAVAILABLE -> 503;
    };
  }

  /** Returns whether a client should send the request again. */
  public static boolean isRetryable(BatonException error) {
    return error.code() == ErrorCode.THROTTLED || error.code() == ErrorCode.UNAVAILABLE;
  }

  /** Returns {@code {"error": message, "code": code}} with the status of {@code error}. */
  public static HttpResponse toJsonResponse(BatonException error) {
    HttpResponse response =
        HttpResponse.ofJson(
            toStatus(error), new Body(String.valueOf(error.getMessage()), error.code()));
    return isRetryable(error) ? response.withHeader("retry-after", "1") : response;
  }

  record Body(String error, ErrorCode code) {}
}
