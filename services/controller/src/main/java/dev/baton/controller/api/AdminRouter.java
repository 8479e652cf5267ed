package dev.baton.controller.api;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Secrets;
import dev.baton.node.KeyAuthenticator;
import dev.baton.transport.http.HttpRequest;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.HttpRouter;
import java.util.function.Function;

/** Adds routes under {@code /admin} that require the admin token. */
public final class AdminRouter {

  private final HttpRouter http;
  private final String adminTokenHash;

  public AdminRouter(HttpRouter http, String adminTokenHash) {
    this.http = http;
    this.adminTokenHash = adminTokenHash;
  }

  /** {@code handler} returns a complete {@link HttpResponse}, or the JSON body of a 200. */
  void addRoute(String method, String path, Function<HttpRequest, Object> handler) {
    http.addRoute(
        method,
        "/admin" + path,
        request -> {
          String token = KeyAuthenticator.findBearerToken(request);
          if (token == null || !Secrets.isSameSecret(Secrets.hashSecret(token), adminTokenHash)) {
            throw new BatonException(
                ErrorCode.UNAUTHENTICATED,
                (token == null ? "missing" : "unknown")
                    + " token: send the admin token in \"Authorization: Bearer\"");
          }
          Object result = handler.apply(request);
          return result instanceof HttpResponse response
              ? response
              : HttpResponse.ofJson(200, result);
        });
  }
}
