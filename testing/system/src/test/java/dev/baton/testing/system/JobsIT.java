package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Exactly-once consumers, the user's and the jobs, while their processes are killed during a
 * switch.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class JobsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String CONSUMER = "archive";

  @RegisterExtension static final ProcessCluster CLUSTER = new ProcessCluster();

  @BeforeAll
  static void startCluster() throws Exception {
    CLUSTER.startCluster(
        new LocalOptions().setPartitionCount(8).setWebhookAllow(List.of("127.0.0.1/32")));
  }

  @Test
  @Order(1)
  void consumeWritesEachEventOnceAcrossKills() throws Exception {
    Process consumer = startConsumer();
    CheckedLoad load = CLUSTER.startLoad();
    waitForConsumerOutput();
    String switchId = CLUSTER.admin().startSlowSwitch("green");
    for (int killCount = 0; killCount < 4; killCount++) {
      if (killCount == 2) {
        CLUSTER.admin().controlSwitch(switchId, "rollback");
      }
      consumer.destroyForcibly().waitFor();
      consumer = startConsumer();
      waitForConsumerOutput();
    }
    assertConsumerFails(startConsumer(), "another consumer is writing");
    CLUSTER.admin().waitForState(switchId, "rolled_back");
    load.assertPromises(CLUSTER.getConsumerOutput(CONSUMER));

    assertThat(
            CLUSTER
                .runCommand(
                    "consumer", "remove", CONSUMER, "--dir", CLUSTER.getDirectory().toString())
                .exitCode())
        .isZero();
    assertConsumerFails(consumer, "was removed from the cluster");
  }

  /** Runs last, because it retires a log cluster. */
  @Test
  @Order(2)
  void triggerFiresAndResolvesOnceAtAlertmanager() throws Exception {
    NodeFaults nodes = CLUSTER.nodes();
    List<String> jobNodes = nodes.listRole(ClusterFile.JOB);
    TestEnvironment environment =
        CLUSTER.admin().createEnvironment("alerting", IntStream.range(0, 8).boxed().toList());
    ApiClient rules = CLUSTER.client().connectRole(ClusterFile.QUERY, environment.queryKey());
    try (Alertmanager alertmanager =
        new Alertmanager(
            CLUSTER.getDirectory().resolve("alertmanager"),
            CLUSTER.local().getLogFile("alertmanager"))) {
      String path = createTrigger(rules, alertmanager);
      waitForMatchedCount(rules, path, 0);
      String switchId = CLUSTER.admin().startSlowSwitch("green");
      sendEvents(environment, 0, 10, 1);
      nodes.killNodes(List.of("job-1"));
      sendEvents(environment, 10, 20, 1);
      nodes.killNodes(List.of("job-2"));
      nodes.startNodes(List.of("job-1"));
      Conditions.waitUntil(
          "the alert fires", TIMEOUT, () -> !alertmanager.listNotifications().isEmpty());
      nodes.killNodes(List.of("job-1"));
      nodes.startNodes(jobNodes);

      CLUSTER.admin().completeSwitch(switchId);
      CLUSTER.admin().retireLogCluster("blue");
      nodes.killNodes(nodes.listLogCluster("blue"));
      nodes.killNodes(jobNodes);
      nodes.wipeDisks(jobNodes);
      assertThat(alertmanager.listNotifications()).containsExactly("Backlog firing");
      sendEvents(environment, 20, 21, -1);
      nodes.startNodes(jobNodes);
      Conditions.waitUntil(
          "the alert resolves", TIMEOUT, () -> alertmanager.listNotifications().size() > 1);
      sendEvents(environment, 21, 30, 0);
      waitForMatchedCount(rules, path, 30);
      assertThat(alertmanager.listNotifications())
          .containsExactly("Backlog firing", "Backlog resolved");
    }
  }

  /** One lost event keeps this trigger from firing, and one duplicate from resolving. */
  private static String createTrigger(ApiClient rules, Alertmanager alertmanager) {
    Map<String, Object> definition =
        Map.of(
            "name",
            "Backlog",
            "frequency",
            1,
            "query",
            Map.of(
                "calculations",
                List.of(Map.of("op", "SUM", "column", "change")),
                "time_range",
                3600),
            "threshold",
            Map.of("op", ">=", "value", 20),
            "recipients",
            List.of(Map.of("type", "alertmanager", "target", alertmanager.getUrl())));
    return "/1/triggers/queue/"
        + rules.post("/1/triggers/queue", definition).required("id").asText();
  }

  /** Each event's time has digits below the millisecond, so a retry is deduplicated. */
  private static void sendEvents(
      TestEnvironment environment, int startIndex, int endIndex, int change) {
    ApiClient ingest = CLUSTER.client().connectRole(ClusterFile.INGEST, environment.ingestKey());
    for (int index = startIndex; index < endIndex; index++) {
      Object batch =
          List.of(
              Map.of(
                  "time",
                  Instant.EPOCH.plusNanos(1 + index).toString(),
                  "data",
                  Map.of("change", change)));
      Deadline.after(TIMEOUT).retryCall(() -> ingest.postIdempotent("/1/batch/queue", batch));
    }
  }

  private static void waitForMatchedCount(ApiClient rules, String path, int expectedCount) {
    JsonNode status =
        Deadline.after(TIMEOUT)
            .pollUntil(
                () -> rules.get(path),
                rule ->
                    rule.required("active").asBoolean()
                        && rule.required("matched_count").asInt() >= expectedCount);
    assertThat(status.required("active").asBoolean()).isTrue();
    assertThat(status.required("matched_count").asInt()).isEqualTo(expectedCount);
  }

  private static Process startConsumer() throws IOException {
    return CLUSTER.startConsumer(CONSUMER);
  }

  private static void waitForConsumerOutput() {
    File output = CLUSTER.getConsumerOutput(CONSUMER).toFile();
    long length = output.length();
    Conditions.waitUntil("the consumer's output grows", TIMEOUT, () -> output.length() > length);
  }

  private static void assertConsumerFails(Process consumer, String expectedMessage)
      throws InterruptedException {
    assertThat(consumer.waitFor(TIMEOUT)).as("the consumer has exited").isTrue();
    assertThat(consumer.exitValue()).isEqualTo(1);
    assertThat(CLUSTER.local().getLogFile(CONSUMER)).content().contains(expectedMessage);
  }
}
