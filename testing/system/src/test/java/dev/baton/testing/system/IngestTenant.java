package dev.baton.testing.system;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.ThreadEventLoop;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An environment to which a test posts raw requests, and whose stored events it lists. */
record IngestTenant(ProcessCluster cluster, TestEnvironment environment) {
  IngestTenant(ProcessCluster cluster, String name, int partitionCount) {
    this(
        cluster,
        cluster
            .admin()
            .createEnvironment(name, IntStream.range(0, partitionCount).boxed().toList()));
  }

  String key() {
    return environment.ingestKey();
  }

  String getUrl(String node) {
    return cluster.client().file().getNode(node).url();
  }

  CompletableFuture<HttpResponse<String>> postBody(
      String node, String path, byte[] body, String... headers) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl(node) + path))
            .timeout(Duration.ofMinutes(2))
            .header("X-Honeycomb-Team", key())
            .headers(headers)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return cluster.client().http().sendAsync(request, HttpResponse.BodyHandlers.ofString());
  }

  /** Returns every event that was stored before this call. */
  List<JsonNode> listEvents() {
    long startMs = ThreadEventLoop.readMonotonicMs();
    return environment.partitions().stream()
        .flatMap(partition -> listPartition(partition, startMs).stream())
        .toList();
  }

  private List<JsonNode> listPartition(int partition, long startMs) {
    ApiClient queries = cluster.client().connectRole(ClusterFile.QUERY, environment.queryKey());
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    List<JsonNode> events = new ArrayList<>();
    Conditions.waitUntil(
        "partition " + partition + " is exported",
        Duration.ofMinutes(2),
        () -> {
          long elapsedMs = ThreadEventLoop.readMonotonicMs() - startMs;
          long sequence = events.isEmpty() ? 0 : events.getLast().required("sequence").asLong() + 1;
          JsonNode page =
              deadline.retryCall(() ->
                  queries.get(
                      "/1/events?limit=10000&partition="
                          + partition
                          + "&from_sequence="
                          + sequence));
          page.required("events").forEach(events::add);
          return page.required("events").isEmpty()
              && page.requiredAt("/coverage/0/staleness_ms").asLong() < elapsedMs;
        });
    return events;
  }
}
