package dev.baton.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Conditions;
import dev.baton.common.Endpoint;
import dev.baton.common.TestPorts;
import dev.baton.transport.ConnectionMemory;
import dev.baton.transport.NetworkThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class Http1Test {
  private final NetworkThreads threads = new NetworkThreads(2);
  private final Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
  private HttpServer server = startServer(HttpTimeouts.DEFAULT);

  @AfterEach
  void stopServices() {
    server.close();
    threads.close();
  }

  @Test
  void decodesParametersAndPrefersLiteralSegments() throws IOException {
    server.addRoute("GET", "/items/all", _ -> createText("literal"));
    server.addRoute(
        "GET",
        "/items/{id}",
        request ->
            createText(
                request.pathParameter("id")
                    + "|"
                    + request.queryParameter("q")
                    + "|"
                    + request.header("CONNECTION")));
    assertThat(sendGet("/items/a%2Fb+%C3%A9é?q=x+y")).endsWith("a/b+éé|x y|close");
    assertThat(sendGet("/items/all/")).endsWith("literal");
    assertThat(sendGet("/items/%zz")).startsWith("HTTP/1.1 400");
  }

  @Test
  void handlerLearnsThatItsClientHasDisconnected() throws Exception {
    CompletableFuture<CompletionStage<Void>> abandonment = new CompletableFuture<>();
    server.addRoute(
        "GET",
        "/wait",
        request -> {
          abandonment.complete(request.abandonment());
          request.abandonment().toCompletableFuture().join();
          return createText("unread");
        });
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.getOutputStream().write("GET /wait HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(abandonment.get(30, TimeUnit.SECONDS)).isNotDone();
    }
    abandonment.get().toCompletableFuture().get(30, TimeUnit.SECONDS);
  }

  @Test
  void unknownPathIsRetryableUntilStarted() throws IOException {
    assertThat(sendGet("/missing")).startsWith("HTTP/1.1 503").contains("retry-after");
    server.addRoute("GET", "/", _ -> createText("root"));
    server.markStarted();
    assertThat(sendGet("/")).endsWith("root");
    assertThat(sendGet("/missing")).startsWith("HTTP/1.1 404").contains("{\"error\":", "/missing");
    assertThat(sendGet("/echo")).startsWith("HTTP/1.1 405").contains("allow: POST");
  }

  @Test
  void reconnectionRequestMakesTheNextResponseTheLast() throws IOException {

    server.addRoute(
        "GET",
        "/",
        _ -> {
          server.requestReconnection();
          return createText("served");
        });
    assertThat(exchangeText("GET / HTTP/1.1", "")).contains("connection: close").endsWith("served");
  }

  @Test
  void sheddingEndsOnlyTheSampledConnections() throws IOException {
    server.addRoute(
        "GET",
        "/",
        request -> {
          server.shedConnections(1, Integer.parseInt(request.queryParameter("count")));
          return createText("served");
        });
    assertThat(exchangeText("GET /?count=0 HTTP/1.1", "", "GET /?count=9 HTTP/1.1", ""))
        .containsOnlyOnce("connection: close")
        .containsSubsequence("served", "connection: close", "served");
  }

  @Test
  void answersAnAgentCheckWithItsWeight() throws IOException {
    server.setWeightPercent(62);
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.getOutputStream().write("weight\n".getBytes(UTF_8));
      assertThat(socket.getInputStream()).hasContent("62%");
    }
  }

  @Test
  void servesNewConnectionsAndEndsThemWhileItDrainsClients() throws Exception {
    server.addRoute("GET", "/", _ -> createText("served"));
    Thread drainThread = Thread.startVirtualThread(() -> server.drainClients(Duration.ofHours(1)));
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var request = java.net.http.HttpRequest.newBuilder(URI.create("http://" + endpoint)).build();
      for (int connection = 1; connection <= 3; connection++) {
        Conditions.waitUntil(
            "connection " + connection + " is ended",
            Duration.ofSeconds(30),
            () -> {
              var response = client.sendAsync(request, BodyHandlers.ofString()).join();
              assertThat(response.body()).isEqualTo("served");
              return response.headers().allValues("connection").contains("close");
            });
      }
    } finally {
      drainThread.interrupt();
      drainThread.join();
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    server.addRoute(
        "GET",
        "/slow",
        _ ->
            new CompletableFuture<HttpResponse>()
                .completeOnTimeout(createText("first"), 200, TimeUnit.MILLISECONDS)
                .join());
    assertThat(
            exchangeText(
                "GET /slow HTTP/1.1",
                "",
                "POST /echo HTTP/1.1",
                "Transfer-Encoding: chunked",
                "",
                "3",
                "sec",
                "3",
                "ond",
                "0",
                "",
                "POST /echo HTTP/1.1",
                "Expect: 100-continue",
                "Connection: close",
                "Content-Length: 7",
                "",
                "third"))
        .containsSubsequence("first", "second", "100 Continue", "third");
  }

  @Test
  void earlyRefusalReachesAClientThatIsStillSending() throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (int size : new int[] {30 << 20, 10, 5 << 20, 4 << 20}) {
        var request =
            java.net.http.HttpRequest.newBuilder(URI.create("http://" + endpoint + "/echo"))
                .POST(BodyPublishers.ofByteArray(new byte[size]))
                .build();
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode())
            .isEqualTo(size > 4 << 20 ? 413 : 200);
      }
    }
  }

  @Test
  void refusesAMalformedRequest() throws IOException {
    assertThat(exchangeText("POST /echo HTTP/1.1", "Content-Length: x", ""))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void disconnectsIdleAndSlowClients() throws IOException {
    server.close();
    server = startServer(new HttpTimeouts(300, 2));
    assertThat(exchangeText("POST /echo HTTP/1.1", "Content-Length: 100", ""))
        .startsWith("HTTP/1.1 408");
    assertThat(
            exchangeText(
                "POST /echo HTTP/1.1", "Content-Type: application/grpc", "Content-Length: 100", ""))
        .contains("grpc-status: 14");
    assertThat(exchangeText("POST /echo HTTP/1.1")).isEmpty();
    server.addStreamingRoute(
        "POST",
        "/stream",
        (_, responder) ->
            new BodyReceiver() {
              @Override
              public void onData(ByteBuffer chunk) {}

              @Override
              public void onEnd() {}

              @Override
              public void onAbort() {}

              @Override
              public void onTimeout(String message) {
                responder.accept(HttpResponse.of(503, "text/plain", message.getBytes(UTF_8)));
              }
            });
    assertThat(exchangeText("POST /stream HTTP/1.1", "Content-Length: 100", ""))
        .startsWith("HTTP/1.1 503")
        .endsWith("arrived in 300 ms");
  }

  @Test
  void disconnectsAClientWhoseUnreadResponseHoldsTheMemory() throws IOException {
    int size = 30 << 20;
    server.addRoute("GET", "/large", _ -> HttpResponse.of(200, "text/plain", new byte[size]));
    try (Socket stalled = new Socket(endpoint.host(), endpoint.port())) {
      stalled.setSoTimeout(15_000);
      stalled.getOutputStream().write("GET /large HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(stalled.getInputStream().read()).isEqualTo('H');
      assertThat(sendGet("/large").length()).isGreaterThan(size);
      assertThat(stalled.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isLessThan(size);
    }
  }

  @Test
  void stalledUploadsOfOneKeyDelayNoOtherRequest() throws Exception {
    server.addRoute("POST", "/query", _ -> createText("answer"));
    server.addRoute("GET", "/readyz", _ -> createText("ready"));
    List<Socket> uploads = new ArrayList<>();
    try {
      // Each size is sent until the server refuses it, so that no memory remains unused.
      for (int size : List.of(4 << 20, 512 << 10, 64 << 10, 16 << 10, 1)) {
        do {
          uploads.add(startUpload(size));
          sendGet("/readyz");
        } while (uploads.getLast().getInputStream().available() == 0 && uploads.size() < 300);
      }
      assertThat(sendGet("/readyz")).endsWith("ready");
      assertThat(
              exchangeText(
                  "POST /query HTTP/1.1",
                  "Authorization: Bearer other\r\nConnection: close\r\nContent-Length: 100000",
                  "\r\n" + "x".repeat(99_998)))
          .endsWith("answer");
    } finally {
      for (Socket upload : uploads) {
        upload.close();
      }
    }
  }

  /** Sends all of a body but its last byte. */
  private Socket startUpload(int bodyBytes) throws IOException {
    Socket socket = new Socket(endpoint.host(), endpoint.port());
    String head =
        "POST /query HTTP/1.1\r\nAuthorization: Bearer first\r\nContent-Length: %d\r\n\r\n"
            .formatted(bodyBytes);
    socket.getOutputStream().write(head.getBytes(UTF_8));
    socket.getOutputStream().write(new byte[bodyBytes - 1]);
    return socket;
  }

  @Test
  void closeAnswersRequestsInProgress() throws IOException {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    server.addRoute(
        "GET",
        "/stop",
        _ -> {
          closed.completeAsync(() -> {
            server.close();
            return null;
          });
          return new CompletableFuture<HttpResponse>()
              .completeOnTimeout(createText("done"), 1, TimeUnit.SECONDS)
              .join();
        });
    assertThat(exchangeText("GET /stop HTTP/1.1", "")).endsWith("done");
    closed.join();
  }

  private HttpServer startServer(HttpTimeouts timeouts) {
    HttpServer started =
        new HttpServer(endpoint, null, threads, timeouts, 40 << 20, new ConnectionMemory());
    started.addClientIdentifier(
        head -> OptionalInt.of(Objects.hashCode(head.header("authorization"))));
    started.addRoute(
        "POST", "/echo", request -> HttpResponse.of(200, "text/plain", request.body()));
    return started;
  }

  private String sendGet(String target) throws IOException {
    return exchangeText("GET " + target + " HTTP/1.1", "Connection: close", "");
  }

  /** Sends {@code lines}, and returns all that arrives until the server closes the connection. */
  private String exchangeText(String... lines) throws IOException {
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(15_000);
      socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static HttpResponse createText(String text) {
    return HttpResponse.of(200, "text/plain", text.getBytes(UTF_8));
  }
}
