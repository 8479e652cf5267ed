package dev.baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.common.Json;
import dev.baton.common.Service;
import dev.baton.common.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A loopback HTTP server whose answers a test supplies. */
public final class StubServer implements Service {
  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  public record Request(String method, URI uri, String authorization, JsonNode body) {}

  public record Reply(int status, Object body, Map<String, String> headers) {
    public Reply(int status, Object body) {
      this(status, body, Map.of());
    }
  }

  public StubServer(Function<Request, Reply> handler) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.reservePort()),
            0,
            "/",
            exchange -> answerRequest(exchange, handler));
    server.setExecutor(executor);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private static void answerRequest(HttpExchange exchange, Function<Request, Reply> handler)
      throws IOException {
    try (exchange) {
      String key =
          Objects.requireNonNullElse(
              exchange.getRequestHeaders().getFirst("X-Honeycomb-Team"),
              exchange.getRequestHeaders().getFirst("Authorization"));
      Reply reply =
          handler.apply(
              new Request(
                  exchange.getRequestMethod(),
                  exchange.getRequestURI(),
                  key.replace("Bearer ", ""),
                  Json.MAPPER.readTree(exchange.getRequestBody())));
      reply.headers().forEach(exchange.getResponseHeaders()::set);
      byte[] body = Json.toBytes(reply.body());
      exchange.sendResponseHeaders(reply.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
