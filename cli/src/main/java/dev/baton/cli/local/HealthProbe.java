package dev.baton.cli.local;

import dev.baton.cli.config.NodeSpecification;
import dev.baton.common.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/** Asks local nodes whether they are ready. */
final class HealthProbe {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private HealthProbe() {}

  /**
   * Returns whether process {@code pid}, and not another cluster's node, answers on the node's
   * port.
   */
  static boolean isListening(NodeSpecification node, long pid) throws InterruptedException {
    try {
      return Json.MAPPER.readTree(sendRequest(node, "/healthz").body()).path("pid").asLong() == pid;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns why {@code node} is not ready. */
  static Optional<String> findProblem(NodeSpecification node) throws InterruptedException {
    try {
      HttpResponse<String> response = sendRequest(node, "/readyz");
      return response.statusCode() == 200
          ? Optional.empty()
          : Optional.of(Json.MAPPER.readTree(response.body()).path("error").asText());
    } catch (IOException _) {
      return Optional.of("it does not answer");
    }
  }

  private static HttpResponse<String> sendRequest(NodeSpecification node, String path)
      throws IOException, InterruptedException {
    return CLIENT.send(
        HttpRequest.newBuilder(URI.create("http://" + node.clientEndpoint() + path))
            .timeout(TIMEOUT)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
