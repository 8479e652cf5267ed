package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The query paths on real processes, and what they answer while replicas are frozen, dead or cut
 * off from the log.
 */
class QueryIT {
  private static final List<Integer> PARTITIONS = List.of(0, 1, 2, 3, 4, 5);
  private static final int BATCH_COUNT = 30;
  private static final int BATCH_SIZE = 100;
  private static final int EVENT_COUNT = BATCH_COUNT * BATCH_SIZE;
  private static final int SAMPLE_RATE = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @RegisterExtension static final ProcessCluster CLUSTER = new ProcessCluster();

  private static TestEnvironment environment;

  @BeforeAll
  static void loadCluster() throws Exception {
    CLUSTER.startCluster(new LocalOptions());
    environment = CLUSTER.admin().createEnvironment("queries", PARTITIONS);
    ApiClient ingest = CLUSTER.client().connectRole(ClusterFile.INGEST, environment.ingestKey());
    // Digits below the millisecond make a resent batch a duplicate.
    String time = Instant.ofEpochSecond(Instant.now().getEpochSecond(), 1).toString();
    for (int first = 0; first < EVENT_COUNT; first += BATCH_SIZE) {
      List<?> batch =
          IntStream.range(first, first + BATCH_SIZE)
              .mapToObj(id ->
                  Map.of(
                      "time",
                      time,
                      "samplerate",
                      SAMPLE_RATE,
                      "data",
                      Map.of(
                          "id",
                          id,
                          "route",
                          "/route-" + id % 3,
                          "trace.trace_id",
                          "%032x".formatted(id % BATCH_SIZE))))
              .toList();
      Deadline.after(TIMEOUT).retryCall(() -> ingest.postIdempotent("/1/batch/My%20API", batch));
    }
    for (String node : CLUSTER.nodes().listRole(ClusterFile.QUERY)) {
      Conditions.waitUntil(
          node + " counts every event", TIMEOUT, () -> countEvents(node, false) == EVENT_COUNT);
    }
  }

  @Test
  void commandLineAnswersEachKindOfQuery() throws Exception {
    assertThat(
            runQueryCommand(
                "my api",
                "--calculate",
                "count",
                "--calculate",
                "MAX(id)",
                "--where",
                "id < 300",
                "--by",
                "route"))
        .containsPattern("/route-0 +200 +297\\s+/route-1 +200 +298\\s+/route-2 +200 +299");
    assertThat(runQueryCommand("--trace", "%032X".formatted(10)).lines()).hasSize(BATCH_COUNT);
    assertThat(runQueryCommand("--events", "--where", "id = 7").lines())
        .singleElement()
        .asString()
        .contains("\"id\":7");
    assertThat(runQueryCommand("--datasets")).containsPattern("My API +" + EVENT_COUNT);
    assertThat(runQueryCommand("--fields")).contains("route", "integer");
  }

  @Test
  void answersCompletelyWithOneQueryNodeFrozenOrDead() throws Exception {
    List<String> faulty = List.of("query-2");
    CLUSTER.nodes().freezeNodes(faulty);
    assertThat(countEvents("query-1", false)).isEqualTo(EVENT_COUNT);
    CLUSTER.nodes().killNodes(faulty);
    assertThat(countEvents("query-3", false)).isEqualTo(EVENT_COUNT);
    CLUSTER.nodes().startNodes(faulty);
  }

  @Test
  void refusesPartialAnswerWhenBothReplicasAreFrozen() throws Exception {
    List<String> replicas =
        CLUSTER
            .admin()
            .getPartition(0)
            .get("replicas")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
    String other =
        CLUSTER.nodes().listRole(ClusterFile.QUERY).stream()
            .filter(node -> !replicas.contains(node))
            .findFirst()
            .orElseThrow();
    CLUSTER.nodes().freezeNodes(replicas);
    assertThatThrownBy(() -> sendCount(other, true))
        .hasMessageContainingAll("no replica of partition", "503");
    CLUSTER.nodes().resumeNodes(replicas);
    assertThat(countEvents(other, false)).isEqualTo(EVENT_COUNT);
  }

  @Test
  void refusesStaleAnswerUnlessAllowed() throws Exception {
    List<String> writers = CLUSTER.nodes().listRole(ClusterFile.INGEST);
    CLUSTER.nodes().freezeNodes(writers);
    Deadline.after(Duration.ofSeconds(11)).sleepUntilExpired();
    assertThatThrownBy(() -> sendCount("query-1", false))
        .hasMessageContainingAll("allow_stale", "503");
    assertThat(countEvents("query-1", true)).isEqualTo(EVENT_COUNT);
    CLUSTER.nodes().resumeNodes(writers);
    assertThat(countEvents("query-1", false)).isEqualTo(EVENT_COUNT);
  }

  private static long countEvents(String node, boolean allowStale) {
    return Deadline.after(TIMEOUT).retryCall(() -> sendCount(node, allowStale));
  }

  private static long sendCount(String node, boolean allowStale) {
    String url =
        CLUSTER.client().file().nodes().stream()
            .filter(candidate -> candidate.name().equals(node))
            .findFirst()
            .orElseThrow()
            .url();
    return CLUSTER
        .client()
        .connectUrl(url, environment.queryKey())
        .withTimeout(TIMEOUT)
        .post("/1/query/__all__", Map.of("usage_mode", true, "allow_stale", allowStale))
        .at("/results/0/data/COUNT")
        .asLong();
  }

  private static String runQueryCommand(String... options) throws Exception {
    ProcessCluster.CommandResult result =
        CLUSTER.runCommand(
            Stream.concat(
                    Stream.of(
                        "query",
                        "--dir",
                        CLUSTER.getDirectory().toString(),
                        "--token",
                        environment.queryKey()),
                    Stream.of(options))
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }
}
