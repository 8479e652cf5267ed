package dev.baton.testing.damage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.Json;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes events and metadata, and checks later that all of it is there. Each partition has its own
 * environment, whose events have a field {@code n} that counts from 0.
 */
final class AckedHistory {
  static final int PARTITION_COUNT = 2;

  private static final int BATCH_SIZE = 20;

  private final ProcessCluster cluster;
  private final List<TestEnvironment> environments = new ArrayList<>();
  private int eventCount;
  private long lastAckMs;

  AckedHistory(ProcessCluster cluster) {
    this.cluster = cluster;
    IntStream.range(0, PARTITION_COUNT).forEach(_ -> createEnvironment());
  }

  void createEnvironment() {
    int index = environments.size();
    environments.add(
        cluster
            .admin()
            .createEnvironment("environment-" + index, List.of(index % PARTITION_COUNT)));
  }

  /**
   * Returns once each partition has acked one more batch. The span IDs make a resend recognizable.
   */
  void sendEvents() {
    List<?> batch =
        IntStream.range(eventCount, eventCount + BATCH_SIZE)
            .mapToObj(n ->
                Map.of(
                    "time",
                    Instant.now().toString(),
                    "data",
                    Map.of("n", n, "trace.span_id", "%016x".formatted(n + 1))))
            .toList();
    for (TestEnvironment environment : environments.subList(0, PARTITION_COUNT)) {
      ApiClient ingest = cluster.client().connectRole(ClusterFile.INGEST, environment.ingestKey());
      Deadline.after(DamagedCluster.TIMEOUT)
          .retryCall(() -> ingest.postIdempotent("/1/batch/numbered", batch));
    }
    eventCount += BATCH_SIZE;
    lastAckMs = ThreadEventLoop.readMonotonicMs();
  }

  /** The replica may refuse or lag at first, but must then have every event once, in order. */
  void assertReplicaComplete(String node) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int index = partition;
      assertThat(
              Deadline.after(DamagedCluster.TIMEOUT)
                  .<Boolean>pollUntil(() -> checkAnswer(node, index), isCurrent -> isCurrent))
          .as("partition %d of %s is current", partition, node)
          .isTrue();
    }
  }

  /** Permits any refusal. */
  void assertNoWrongAnswer(String node) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      try {
        checkAnswer(node, partition);
      } catch (ApiException | UnavailableException refusal) {
        cluster.logStep(refusal.getMessage());
      }
    }
  }

  void assertMetadataComplete() {
    ClusterFile file = cluster.client().file();
    for (ClusterFile.Node controller : file.getNodes(ClusterFile.CONTROLLER)) {
      ApiClient admin = cluster.client().connectUrl(controller.url(), file.adminToken());
      assertThat(
              Deadline.after(DamagedCluster.TIMEOUT)
                  .retryCall(() -> admin.get("/admin/environments"))
                  .findValuesAsText("name"))
          .as("the environments at %s", controller.name())
          .containsAll(environments.stream().map(TestEnvironment::name).toList());
    }
  }

  /** A new consumer gets every event from the log, whatever the replicas have stored. */
  void assertLogComplete() throws IOException, InterruptedException {
    String name = "consumer-" + eventCount;
    Path output = cluster.getConsumerOutput(name);
    Process consumer = cluster.startConsumer(name);
    try {
      Conditions.waitUntil(
          name + " has every event",
          DamagedCluster.TIMEOUT,
          () -> !consumer.isAlive() || readLines(output).size() >= PARTITION_COUNT * eventCount);
    } finally {
      consumer.destroyForcibly().waitFor();
    }
    List<JsonNode> events =
        readLines(output).stream()
            .map(line -> Json.parse(line.getBytes(UTF_8), JsonNode.class))
            .toList();
    IntStream.range(0, PARTITION_COUNT)
        .forEach(partition ->
            assertNumbered(
                "partition " + partition + " in the log",
                events.stream().filter(event -> event.required("partition").asInt() == partition),
                eventCount));
    Deadline.after(DamagedCluster.TIMEOUT)
        .retryCall(() -> cluster.client().connectAdmin().delete("/admin/consumers/" + name));
  }

  /** Asserts that an answer has all that it claims, and returns whether it claims the last ack. */
  private boolean checkAnswer(String node, int partition) {
    long elapsedMs = ThreadEventLoop.readMonotonicMs() - lastAckMs;
    JsonNode page =
        cluster
            .client()
            .connectUrl(
                cluster.client().file().getNode(node).url(), environments.get(partition).queryKey())
            .get("/1/events?limit=10000&partition=%d&replica=%s".formatted(partition, node));
    boolean isCurrent = page.requiredAt("/coverage/0/staleness_ms").asLong() < elapsedMs;
    JsonNode events = page.required("events");
    assertNumbered(
        "partition " + partition + " of " + node,
        events.valueStream(),
        isCurrent ? eventCount : events.size());
    return isCurrent;
  }

  private static void assertNumbered(String source, Stream<JsonNode> events, int expectedCount) {
    assertThat(events.map(event -> event.requiredAt("/data/n").asInt()).toList())
        .as("the events of %s", source)
        .isEqualTo(IntStream.range(0, expectedCount).boxed().toList());
  }

  /** Omits a last line that is not complete. */
  private static List<String> readLines(Path file) {
    try {
      String text = Files.exists(file) ? Files.readString(file) : "";
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
