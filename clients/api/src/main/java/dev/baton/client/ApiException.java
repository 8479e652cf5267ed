package dev.baton.client;

import com.fasterxml.jackson.databind.JsonNode;

/** An HTTP status other than 2xx. The message is the server's own. */
public final class ApiException extends RuntimeException {
  private final int status;
  private final transient JsonNode body;

  ApiException(String request, int status, JsonNode body) {
    super(
        "%s (HTTP %d for %s)"
            .formatted(body.path("error").asText(body.toString()), status, request));
    this.status = status;
    this.body = body;
  }

  public int getStatus() {
    return status;
  }

  public JsonNode getBody() {
    return body;
  }

  public boolean isRetryable() {
    return isRetryable(status);
  }

  public static boolean isRetryable(int status) {
    return status == 503 || status == 429;
  }
}
