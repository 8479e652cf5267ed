package dev.baton.transport.http;

import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Lets a page of any origin post to a route. That is safe only where a key in a header authorizes
 * the request, and never a cookie.
 */
public final class CrossOrigin {
  private CrossOrigin() {}

  /** Answers the {@code OPTIONS} request that a browser sends first, which has no key. */
  public static BodyReceiver answerPreflight(RequestHead head, Consumer<HttpResponse> responder) {
    Map<String, String> headers =
        Map.of(
            "access-control-allow-methods", "POST",
            "access-control-allow-headers",
                Objects.requireNonNullElse(head.header("access-control-request-headers"), "*"),
            "access-control-max-age", "7200");
    responder.accept(allowAnyOrigin(new HttpResponse(200, headers, new byte[0])));
    return BodyReceiver.DISCARD;
  }

  /** Returns a copy of {@code response} whose body and headers a page may read. */
  public static HttpResponse allowAnyOrigin(HttpResponse response) {
    return response
        .withHeader("access-control-allow-origin", "*")
        .withHeader("access-control-expose-headers", "*");
  }
}
