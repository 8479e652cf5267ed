package dev.baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.client.StubServer.Reply;
import dev.baton.client.StubServer.Request;
import dev.baton.common.TestPorts;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiClientTest {
  private final List<StubServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(StubServer::close);
  }

  @Test
  void skipsDeadFrozenAndRefusingNodes() throws IOException {
    try (ServerSocket frozen =
        new ServerSocket(TestPorts.reservePort(), 1, InetAddress.getLoopbackAddress())) {
      ApiClient client =
          connectUrls(
              "http://127.0.0.1:" + TestPorts.reservePort(),
              "http://127.0.0.1:" + frozen.getLocalPort(),
              startNode(_ -> new Reply(503, Map.of())),
              startNode(request -> new Reply(200, request.authorization())) + "/");
      assertThat(client.post("/path", null).asText()).isEqualTo("secret");
    }
  }

  @Test
  void throwsTheServersMessageForFinalStatus() throws IOException {
    ApiClient client =
        connectUrls(
            startNode(_ -> new Reply(409, Map.of("error", "a switch is running"))),
            startNode(_ -> new Reply(200, "")));
    assertThatThrownBy(() -> client.post("/path", null))
        .isInstanceOf(ApiException.class)
        .hasMessageStartingWith("a switch is running (HTTP 409");
  }

  @Test
  void repeatsAnUnansweredRequestOnlyIfItIsIdempotent() throws IOException {
    ApiClient client =
        connectUrls(
            startNode(_ -> {
              throw new IllegalStateException("closes the connection");
            }),
            startNode(_ -> new Reply(200, "second")));
    assertThatThrownBy(() -> client.post("/path", null))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("may have taken effect");
    assertThat(client.postIdempotent("/path", null).asText()).isEqualTo("second");
  }

  @Test
  void clusterFileIsReadableByItsOwnerOnly(@TempDir Path directory) throws IOException {
    ClusterFile file =
        new ClusterFile(
            "secret",
            4,
            List.of(new ClusterFile.Node("blue-1", "log", "a", null, null, null, "blue")),
            "ca.pem");
    file.writeTo(directory);
    assertThat(ClusterFile.readFrom(directory)).isEqualTo(file);
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("cluster.json"))))
        .isEqualTo("rw-------");
  }

  private String startNode(Function<Request, Reply> handler) throws IOException {
    servers.add(
        new StubServer(request ->
            request.uri().getPath().equals("/healthz")
                ? new Reply(200, "")
                : handler.apply(request)));
    return servers.getLast().getUrl();
  }

  private static ApiClient connectUrls(String... urls) {
    return new ApiClient(HttpClients.createClient(null), List.of(urls), "secret");
  }
}
