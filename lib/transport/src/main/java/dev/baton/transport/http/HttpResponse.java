package dev.baton.transport.http;

import dev.baton.common.Json;
import java.util.HashMap;
import java.util.Map;

/**
 * A complete response. Header names are lower-case.
 *
 * @param trailers sent after the body, on HTTP/2 only
 */
public record HttpResponse(
    int status, Map<String, String> headers, byte[] body, Map<String, String> trailers) {
  public HttpResponse(int status, Map<String, String> headers, byte[] body) {
    this(status, headers, body, Map.of());
  }

  /** Returns a response whose body is {@code value} as JSON. */
  public static HttpResponse ofJson(int status, Object value) {
    return of(status, "application/json", Json.toBytes(value));
  }

  public static HttpResponse of(int status, String contentType, byte[] body) {
    return new HttpResponse(status, Map.of("content-type", contentType), body);
  }

  /** Returns a copy in which the header {@code name} is {@code value}. */
  public HttpResponse withHeader(String name, String value) {
    Map<String, String> extended = new HashMap<>(headers);
    extended.put(name, value);
    return new HttpResponse(status, extended, body, trailers);
  }
}
