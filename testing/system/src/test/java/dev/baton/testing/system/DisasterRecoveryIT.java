package dev.baton.testing.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.TestPorts;
import dev.baton.metadata.client.ImageDirectory;
import dev.baton.metadata.registry.Tables;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the commands of {@code docs/disaster-recovery.md}, as that page has them. */
class DisasterRecoveryIT {
  private static final Path MANUAL = Path.of("../../docs/disaster-recovery.md");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int BATCH_SIZE = 50;

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private final Map<IngestTenant, Integer> sentCounts = new LinkedHashMap<>();
  private final Map<IngestTenant, List<?>> lastBatches = new HashMap<>();
  private final AtomicInteger notificationCount = new AtomicInteger();
  private HttpServer recipient;

  @BeforeEach
  void startRecipient() throws IOException {
    recipient =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.reservePort()), 0);
    recipient.createContext(
        "/",
        exchange -> {
          notificationCount.incrementAndGet();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    recipient.start();
  }

  @AfterEach
  void stopRecipient() {
    recipient.stop(0);
  }

  @Test
  void recoversFromLostControllersAndThenFromLossOfAllDisks() throws Exception {
    cluster.startCluster(
        new LocalOptions()
            .setPartitionCount(2)
            .setEngine("green", "kafka")
            .setWebhookAllow(List.of("127.0.0.1/32")));
    NodeFaults nodes = cluster.nodes();
    List<String> controllers = nodes.listRole(ClusterFile.CONTROLLER);
    IngestTenant first = createTenant("first", 0);
    nodes.killNodes(controllers);
    for (String name : controllers) {
      nodes.snapshotDisk(name);
    }
    nodes.startNodes(controllers);

    // The old disks lack this segment, tenant and revocation.
    cluster
        .admin()
        .completeSwitch(
            cluster.admin().startSwitch(Map.of("target", "green", "partitions", List.of(1))));
    createTenant("second", 1);
    TestEnvironment revoked = createEnvironmentWithoutKeys();
    cluster.local().stopCluster();
    for (String name : controllers) {
      nodes.restoreDisk(name);
    }
    nodes.launchNodes(Stream.concat(controllers.stream(), Stream.of("query-1", "blue-1")).toList());
    nodes.waitForProblem("query-1", "older than what node query-1 has seen");
    nodes.waitForProblem("blue-1", "older than what node blue-1 has seen");
    nodes.killNodes(controllers);
    nodes.wipeDisks(controllers);
    nodes.launchNodes(controllers);
    nodes.waitForProblem("controller-1", "no new cluster is created");

    runProcedure("Two or three controllers have lost their disks");
    assertIngestAndAllEvents();
    try (Stream<Path> entries = Files.list(nodes.getDataDirectory("query-1"))) {
      assertThat(entries.map(entry -> entry.resolve("metadata-copy/image")).filter(Files::exists))
          .as("the replaced copy of the metadata")
          .hasSize(1);
    }
    assertThatThrownBy(() -> connectQuery(revoked).get("/1/events?partition=0"))
        .isInstanceOfSatisfying(
            ApiException.class, failure -> assertThat(failure.getStatus()).isEqualTo(401));

    String triggerId = createTrigger(first);
    runProcedure("Take a backup");
    cluster.local().stopCluster();
    nodes.wipeDisks(nodes.listAll());
    runProcedure("All disks are lost");
    postBatch(first, requireNonNull(lastBatches.get(first)));
    createTenant("third", 0);
    assertIngestAndAllEvents();
    assertThat(
            connectQuery(first.environment())
                .get("/1/events?partition=0")
                .requiredAt("/coverage/0/gaps")
                .size())
        .isOne();
    Conditions.waitUntil(
        "the restored trigger fires",
        TIMEOUT,
        () -> {
          sendBatch(first);
          return Deadline.after(TIMEOUT)
              .retryCall(
                  () -> connectQuery(first.environment()).get("/1/triggers/numbered/" + triggerId))
              .path("triggered")
              .asBoolean();
        });
    nodes.assertRunning(nodes.listAll());
    Conditions.waitUntil("the recipient is notified", TIMEOUT, () -> notificationCount.get() > 0);

    assertRehearsalSendsNoNotification(first);
  }

  private void assertRehearsalSendsNoNotification(IngestTenant tenant) throws Exception {
    NodeFaults nodes = cluster.nodes();
    nodes.killNodes(nodes.listAll());
    nodes.wipeDisks(nodes.listAll());
    notificationCount.set(0);
    Path directory = cluster.getDirectory();
    ProcessCluster.CommandResult result =
        cluster.runCommand(
            "restore",
            "--dir=" + directory,
            "--from=" + directory.resolve("backup"),
            "--discard-log",
            "--rehearsal");
    assertThat(result.exitCode()).as(result.output()).isZero();
    nodes.startNodes(nodes.listAll());

    Deadline deadline = Deadline.after(TIMEOUT);
    boolean isDropped = false;
    while (!isDropped && notificationCount.get() == 0 && !deadline.isExpired()) {
      sendBatch(tenant);
      for (String name : nodes.listRole(ClusterFile.JOB)) {
        isDropped |= Files.readString(cluster.local().getLogFile(name)).contains("is a rehearsal");
      }
    }
    assertThat(notificationCount).hasValue(0);
    assertThat(isDropped).isTrue();
  }

  private void runProcedure(String heading) throws IOException, InterruptedException {
    List<String> commands =
        Files.readAllLines(MANUAL).stream()
            .dropWhile(line -> !line.equals("## " + heading))
            .takeWhile(line -> !line.equals("```"))
            .filter(line -> line.startsWith("baton "))
            .toList();
    assertThat(commands).as(heading).isNotEmpty();
    Map<String, String> paths =
        Map.of(
            "--dir",
            cluster.getDirectory().toString(),
            "--output",
            cluster.getDirectory().resolve("backup").toString(),
            "--from",
            cluster.getDirectory().resolve("backup").toString());
    for (String command : commands) {
      cluster.logStep(command);
      if (command.startsWith("baton local start")) {
        startQueryNodesBeforeTheLog();
      }
      String[] words = command.split(" ", -1);
      ProcessCluster.CommandResult result =
          cluster.runCommand(
              IntStream.range(1, words.length)
                  .mapToObj(index -> paths.getOrDefault(words[index - 1], words[index]))
                  .toArray(String[]::new));
      assertThat(result.exitCode()).as(result.output()).isZero();
    }
  }

  /**
   * Nodes may start in any order, so the restore's instructions to the replicas must outlast the
   * wait.
   */
  private void startQueryNodesBeforeTheLog() throws IOException {
    NodeFaults nodes = cluster.nodes();
    nodes.launchNodes(nodes.listRole(ClusterFile.QUERY));
    nodes.launchNodes(nodes.listRole(ClusterFile.CONTROLLER));
    Conditions.waitUntil(
        "query-1 has metadata",
        TIMEOUT,
        () -> Files.exists(nodes.getDataDirectory("query-1").resolve("metadata-copy")));
  }

  private IngestTenant createTenant(String name, int partition) {
    IngestTenant tenant =
        new IngestTenant(cluster, cluster.admin().createEnvironment(name, List.of(partition)));
    sendBatch(tenant);
    return tenant;
  }

  private TestEnvironment createEnvironmentWithoutKeys() throws IOException {
    TestEnvironment environment = cluster.admin().createEnvironment("revoked", List.of(0));
    for (JsonNode key : cluster.admin().get("/admin/environments/revoked").required("keys")) {
      cluster
          .client()
          .connectAdmin()
          .delete("/admin/environments/revoked/keys/" + key.required("id").asText());
    }
    ImageDirectory copy =
        new ImageDirectory(cluster.nodes().getDataDirectory("query-1").resolve("metadata-copy"));
    Deadline deadline = Deadline.after(TIMEOUT);
    while (copy.readImage().readTable(Tables.ENVIRONMENTS).values().stream()
        .noneMatch(stored -> stored.keys().isEmpty())) {
      assertThat(deadline.isExpired()).as("the copy still lacks the revocation").isFalse();
      Deadline.after(Duration.ofMillis(50)).sleepUntilExpired();
    }
    return environment;
  }

  private String createTrigger(IngestTenant tenant) {
    Map<String, ?> trigger =
        Map.of(
            "name",
            "any",
            "frequency",
            1,
            "query",
            Map.of("calculations", List.of(Map.of("op", "COUNT")), "time_range", 600),
            "threshold",
            Map.of("op", ">", "value", 0),
            "recipients",
            List.of(
                Map.of(
                    "type",
                    "webhook",
                    "target",
                    "http://127.0.0.1:" + recipient.getAddress().getPort())));
    return connectQuery(tenant.environment())
        .post("/1/triggers/numbered", trigger)
        .required("id")
        .asText();
  }

  /** The time's nanoseconds identify a batch, so that a retry is stored once. */
  private void sendBatch(IngestTenant tenant) {
    int end = sentCounts.merge(tenant, BATCH_SIZE, Integer::sum);
    List<?> batch =
        IntStream.range(end - BATCH_SIZE, end)
            .mapToObj(number ->
                Map.of(
                    "time",
                    Instant.now().with(ChronoField.NANO_OF_SECOND, 1).toString(),
                    "data",
                    Map.of("number", number)))
            .toList();
    lastBatches.put(tenant, batch);
    postBatch(tenant, batch);
  }

  private void postBatch(IngestTenant tenant, List<?> batch) {
    ApiClient ingest = cluster.client().connectRole(ClusterFile.INGEST, tenant.key());
    Deadline.after(TIMEOUT).retryCall(() -> ingest.postIdempotent("/1/batch/numbered", batch));
  }

  private void assertIngestAndAllEvents() {
    List.copyOf(sentCounts.keySet()).forEach(this::sendBatch);
    sentCounts.forEach((tenant, count) ->
        assertThat(tenant.listEvents())
            .as(tenant.environment().name())
            .map(event -> event.requiredAt("/data/number").asInt())
            .containsExactlyElementsOf(IntStream.range(0, count).boxed().toList()));
  }

  private ApiClient connectQuery(TestEnvironment environment) {
    return cluster.client().connectRole(ClusterFile.QUERY, environment.queryKey());
  }
}
