package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.UnavailableException;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Deletions and retention under load, and then the recovery procedures of {@code docs/replicas.md}.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplicaHistoryIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String NODE = "query-1";
  private static final String PEER = "query-2";
  private static final List<String> QUERY_NODES = List.of(NODE, PEER);
  private static final int BATCH_SIZE = 50;

  @RegisterExtension static final ProcessCluster cluster = new ProcessCluster();

  private final NodeFaults nodes = cluster.nodes();
  private int batchCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster.startCluster(
        new LocalOptions().setPartitionCount(4).setQueryNodeCount(2).setLogRetentionSeconds(0));
  }

  @Test
  @Order(1)
  void deletionsMidSwitchEraseOnlyTheirEventsAndSurviveAnOldDisk() throws Exception {
    List<Integer> partitions = List.of(0, 1, 2, 3);
    TestEnvironment deleted = cluster.admin().createEnvironment("deleted", partitions);
    TestEnvironment expiring = cluster.admin().createEnvironment("expiring", partitions);
    TestEnvironment neighbor = cluster.admin().createEnvironment("neighbor", partitions);
    Runnable sendRound =
        () -> {
          for (int batch = 0; batch < 10; batch++) {
            sendBatch(deleted, "private-orders");
            sendBatch(expiring, "private-logs");
            sendBatch(neighbor, "private-Users/EU");
            sendBatch(neighbor, "public-pages");
          }
        };
    CheckedLoad load = cluster.startLoad();
    sendRound.run();
    Conditions.waitUntil(
        "events are flushed", TIMEOUT, () -> hasStoredText(NODE, "private-orders"));
    nodes.freezeNodes(List.of(NODE));
    nodes.snapshotDisk(NODE);
    nodes.resumeNodes(List.of(NODE));
    String switchId = cluster.admin().startSlowSwitch("green");
    cluster.admin().controlSwitch(switchId, "pause");
    sendRound.run();

    runEnvironmentCommand("update", "expiring", "--retention-seconds=1");
    runEnvironmentCommand("delete-dataset", "neighbor", "PRIVATE-users/eu");
    cluster.admin().controlSwitch(switchId, "resume");
    runEnvironmentCommand("delete", "deleted");
    assertThatThrownBy(() -> sendBatch(deleted, "private-orders")).hasMessageContaining("HTTP 401");
    assertThatThrownBy(() -> listDatasets(deleted)).hasMessageContaining("HTTP 401");
    TestEnvironment successor = cluster.admin().createEnvironment("deleted", partitions);
    assertThat(listDatasets(successor)).isEmpty();
    cluster.admin().completeSwitch(switchId);
    Conditions.waitUntil(
        "both deletions are completed",
        TIMEOUT,
        () ->
            cluster
                .admin()
                .get("/admin/deletions")
                .findValuesAsText("state")
                .equals(List.of("completed", "completed")));
    assertThat(runEnvironmentCommand("list-deletions")).contains("private-users/eu", "completed");
    assertThat(QUERY_NODES)
        .noneMatch(
            name -> hasStoredText(name, "private-orders") || hasStoredText(name, "private-Users"));

    nodes.killNodes(List.of(NODE));
    nodes.restoreDisk(NODE);
    nodes.startNodes(List.of(NODE));
    Conditions.waitUntil(
        "no file has a deleted or expired event",
        TIMEOUT,
        () -> QUERY_NODES.stream().noneMatch(name -> hasStoredText(name, "private-")));
    assertThat(listDatasets(neighbor)).isEqualTo(Map.of("public-pages", 20 * BATCH_SIZE));
    assertThat(listDatasets(successor)).isEmpty();
    assertThat(listDatasets(expiring)).isEmpty();
    assertThat(readReply(expiring, "/1/datasets").findValues("first_sequence"))
        .anyMatch(start -> start.asLong() > 0);
    load.assertPromises();

    int environmentCount = cluster.admin().get("/admin/environments").size();
    assertThat(
            cluster
                .runCommand("verify", "--dir=" + cluster.getDirectory(), "--duration=1")
                .output())
        .contains("checking the history");
    assertThat(cluster.admin().get("/admin/environments")).hasSize(environmentCount);
  }

  @Test
  @Order(2)
  void anOldCopyAndAnAcceptedLossLeaveAGapThatARecoveredDiskFills(@TempDir Path copies)
      throws Exception {
    TestEnvironment environment = cluster.admin().createEnvironment("shop", List.of(0));
    sendBatch(environment, "early");
    long gapStart = waitForExport(environment, NODE, BATCH_SIZE).required("next_sequence").asLong();
    long gapEnd = gapStart + BATCH_SIZE;
    cluster.admin().runSwitch("blue");
    Conditions.waitUntil("events are flushed", TIMEOUT, () -> hasStoredText(NODE, "early"));
    nodes.stopNodes(List.of(NODE));
    FileUtils.copyDirectory(getReplica(NODE), copies.resolve("old").toFile());
    nodes.startNodes(List.of(NODE));
    sendBatch(environment, "lost");
    cluster.admin().runSwitch("green");
    cluster.admin().retireLogCluster("blue");

    nodes.killNodes(QUERY_NODES);
    FileUtils.moveDirectory(getReplica(PEER), copies.resolve("recovered").toFile());
    FileUtils.deleteDirectory(getReplica(NODE));
    FileUtils.copyDirectory(copies.resolve("old").toFile(), getReplica(NODE));
    nodes.startNodes(QUERY_NODES);
    sendBatch(environment, "late");
    Conditions.waitUntil(
        "the status names the missing events",
        TIMEOUT,
        () ->
            cluster
                .admin()
                .get("/admin/status")
                .required("problems")
                .toString()
                .contains(
                    "partition 0: the events with sequences %d to %d"
                        .formatted(gapStart, gapEnd - 1)));
    assertThatThrownBy(() -> connectQuery(environment).get("/1/datasets"))
        .hasMessageContainingAll("HTTP 503", "partition 0");

    Files.createFile(getReplica(NODE).toPath().resolve("accept-data-loss"));
    for (String replica : QUERY_NODES) {
      assertThat(
              waitForExport(environment, replica, 2 * BATCH_SIZE).at("/coverage/0/gaps").toString())
          .isEqualTo("[{\"first_sequence\":%d,\"end_sequence\":%d}]".formatted(gapStart, gapEnd));
    }

    nodes.stopNodes(List.of(PEER));
    FileUtils.moveDirectory(getReplica(PEER), copies.resolve("replaced").toFile());
    FileUtils.copyDirectory(copies.resolve("recovered").toFile(), getReplica(PEER));
    nodes.startNodes(List.of(PEER));
    for (String replica : QUERY_NODES) {
      assertThat(waitForExport(environment, replica, 3 * BATCH_SIZE).at("/coverage/0").has("gaps"))
          .isFalse();
    }
    cluster.admin().waitUntilHealthy();
  }

  private String runEnvironmentCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("environment");
    command.add("--dir=" + cluster.getDirectory());
    ProcessCluster.CommandResult result = cluster.runCommand(command.toArray(String[]::new));
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }

  /** The time's nanoseconds identify a batch, so that a retry is stored once. */
  private void sendBatch(TestEnvironment environment, String dataset) {
    List<?> events =
        Collections.nCopies(
            BATCH_SIZE,
            Map.of(
                "time", "2027-01-08T10:00:00.000000001Z", "data", Map.of("batch", batchCount++)));
    ApiClient ingest = cluster.client().connectRole(ClusterFile.INGEST, environment.ingestKey());
    Deadline.after(TIMEOUT)
        .retryCall(
            () -> ingest.postIdempotent("/1/batch/" + ApiClient.encodeSegment(dataset), events));
  }

  private Map<String, Integer> listDatasets(TestEnvironment environment) {
    return readReply(environment, "/1/datasets")
        .required("datasets")
        .valueStream()
        .collect(
            Collectors.toMap(
                dataset -> dataset.required("name").asText(),
                dataset -> dataset.required("event_count").asInt()));
  }

  private JsonNode waitForExport(TestEnvironment environment, String replica, int eventCount) {
    JsonNode page =
        Deadline.after(TIMEOUT)
            .pollUntil(
                () -> readReply(environment, "/1/events?partition=0&limit=1000&replica=" + replica),
                reply -> reply.required("events").size() == eventCount);
    assertThat(page.required("events")).hasSize(eventCount);
    return page;
  }

  private JsonNode readReply(TestEnvironment environment, String path) {
    return Deadline.after(TIMEOUT).retryCall(() -> connectQuery(environment).get(path));
  }

  private ApiClient connectQuery(TestEnvironment environment) {
    return cluster.client().connectRole(ClusterFile.QUERY, environment.queryKey());
  }

  /** Blocks store short dataset names uncompressed. */
  private boolean hasStoredText(String node, String text) {
    return Deadline.after(TIMEOUT)
        .retryCall(() -> {
          try (Stream<Path> paths = Files.walk(nodes.getDataDirectory(node).resolve("replicas"))) {
            for (Path file : paths.filter(path -> !Files.isDirectory(path)).toList()) {
              if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                return true;
              }
            }
            return false;
          } catch (IOException | UncheckedIOException e) {
            throw new UnavailableException("a file was replaced during the search", e);
          }
        });
  }

  private File getReplica(String node) {
    return nodes.getDataDirectory(node).resolve("replicas/0").toFile();
  }
}
