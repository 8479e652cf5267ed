package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.config.NodeFiles;
import dev.baton.client.HttpClients;
import dev.baton.common.ClusterCredentials;
import dev.baton.common.Conditions;
import dev.baton.common.Endpoint;
import dev.baton.common.Json;
import dev.baton.common.PemFiles;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.node.ClusterConnection;
import dev.baton.node.NodeStatus;
import dev.baton.testing.harness.DeployedCluster;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.testing.harness.ScramBrokers;
import dev.baton.verify.VerifierReport;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.probe.Delay;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Replaces every credential as the manual describes, while {@code baton verify} runs. */
class RotationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** On 2 cores, probes every 200 ms over TLS leave the Kafka brokers too little CPU to serve. */
  private static final int PROBE_INTERVAL_MS =
      ProcessCluster.HAS_CORES_FOR_TIME_BOUNDS ? 200 : 1500;

  private static final String STOPPED_NODE = "job-2";
  private static final String PUBLIC_NODE = "ingest-1";
  private static final List<String> RESTARTED_NODES = List.of("controller-2", "blue-2", "green-2");

  @RegisterExtension final ProcessCluster commands = new ProcessCluster();

  private DeployedCluster cluster;

  @Test
  void everyRotationKeepsThePromises() throws Exception {
    cluster = new DeployedCluster(commands, "kafka");
    installPublicCertificate();
    cluster.launchNodes(cluster.listNodeNames());
    try (ScramBrokers brokers = new ScramBrokers(commands.getDirectory().resolve("data/own"))) {
      cluster.waitUntilReady(cluster.listNodeNames());
      Path output = commands.getConsumerOutput("consumer");
      String directory = "--dir=" + cluster.getDirectory();
      commands.startCommand("consumer", "consume", directory, "--name=c", "--output=" + output);
      Process verify =
          commands.startCommand(
              "verify",
              "verify",
              directory,
              "--json",
              "--probe-interval-ms=" + PROBE_INTERVAL_MS,
              "--consumer-output=" + output);
      Path verifyLog = commands.local().getLogFile("verify");
      Conditions.waitUntil(
          "baton verify probes", TIMEOUT, () -> linesOf(verifyLog).toString().contains("probing"));

      rotateSecretAndAuthority();
      Instant ownKafkaStart = Instant.now();
      rotateKafkaPassword(brokers);

      verify.destroy();
      assertThat(verify.waitFor(TIMEOUT)).isTrue();
      List<String> reports =
          linesOf(verifyLog).stream().filter(line -> line.startsWith("{")).toList();
      assertThat(reports).as(Files.readString(verifyLog)).hasSize(1);
      VerifierReport report = Json.MAPPER.readValue(reports.getFirst(), VerifierReport.class);
      assertThat(report.violations()).allMatch(violation -> violation.kind().isTimeBound());
      // Brokers with Kafka's default timeouts are outside the time bounds.
      if (ProcessCluster.HAS_CORES_FOR_TIME_BOUNDS) {
        assertThat(report.delays())
            .filteredOn(delay -> Instant.parse(delay.startTime()).isBefore(ownKafkaStart))
            .noneMatch(RotationIT::exceedsTimeBound);
      }
    }
  }

  private static boolean exceedsTimeBound(Delay delay) {
    return switch (delay.measure()) {
      case ACK -> delay.longestMs() > 5_000;
      case FRESHNESS -> delay.longestMs() > 10_000;
      case JOB_LAG -> false;
    };
  }

  private void rotateSecretAndAuthority() throws Exception {
    ClusterCredentials previous = loadCredentials("job-1");
    List<String> running =
        cluster.listNodeNames().stream().filter(name -> !name.equals(STOPPED_NODE)).toList();
    cluster.killNodes(List.of(STOPPED_NODE));

    runStep("start");
    cluster.installFiles(running);
    truncateFile(cluster.getInstalledFile("blue-1", "node.pem"));
    truncateFile(cluster.getInstalledFile(PUBLIC_NODE, "client-port.pem"));
    waitForProblem("keeps its previous credentials");
    waitForProblem("keeps its previous certificate");
    ProcessCluster.CommandResult refusal = cluster.runCommand("rotation", "activate");
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.output())
        .contains("blue-1 reports", "incomplete PEM block", STOPPED_NODE + " does not answer");
    cluster.installFiles(List.of("blue-1"));
    installPublicCertificate();

    // The restarted nodes present the new credentials, and their peers still present the old ones.
    runStep("activate");
    cluster.killNodes(RESTARTED_NODES);
    cluster.installFiles(RESTARTED_NODES);
    cluster.launchNodes(RESTARTED_NODES);
    cluster.waitUntilReady(RESTARTED_NODES);
    cluster.installFiles(running);
    installPublicCertificate();
    waitForPublicCertificate();

    runStep("finish");
    cluster.installFiles(running);
    runStep("status");
    assertRefused(new ClusterCredentials(previous.secret(), loadCredentials("job-1").tls()));
    previous.replaceSecrets(loadCredentials("job-1").secret(), null);
    assertRefused(previous);

    // These processes know only the new credentials, and their peers started with the old ones.
    cluster.killNodes(RESTARTED_NODES);
    cluster.launchNodes(RESTARTED_NODES);
    cluster.launchNodes(List.of(STOPPED_NODE));
    cluster.waitUntilReady(RESTARTED_NODES);
    assertThat(cluster.readStatus(STOPPED_NODE, "wrong", "/readyz")).isEqualTo(503);
    cluster.installFiles(List.of(STOPPED_NODE));
    cluster.waitUntilReady(List.of(STOPPED_NODE));
    commands.admin().runSwitch("green");
  }

  private void rotateKafkaPassword(ScramBrokers brokers) throws Exception {
    registerUser(brokers, "first");
    // An evacuation would hide a client that keeps the first password.
    for (String name : List.of("blue", "green")) {
      LogCluster other = cluster.topology().describeLogCluster(name);
      commands
          .admin()
          .post(
              "/admin/log-clusters",
              Map.of(
                  "name",
                  name,
                  "engine",
                  other.engine(),
                  "address",
                  other.address(),
                  "fallback",
                  false));
    }
    commands.admin().runSwitch("own");
    registerUser(brokers, "second");
    brokers.deleteUser("first");
    Deadline.after(ScramBrokers.SESSION_LIFETIME.multipliedBy(2)).sleepUntilExpired();
    long ackedCount = countAckedEvents();
    Conditions.waitUntil("events are acked", TIMEOUT, () -> countAckedEvents() > ackedCount);
  }

  private void registerUser(ScramBrokers brokers, String user) throws Exception {
    Path file =
        Files.writeString(
            commands.getDirectory().resolve(user + ".properties"),
            brokers.createUser(user, user + "-password"));
    runUntilSuccess(
        "log-cluster",
        "register",
        "own",
        "--engine=kafka",
        "--address=" + brokers.getAddress(),
        "--client-properties=" + file);
  }

  private long countAckedEvents() {
    JsonNode usage = commands.admin().get("/admin/usage");
    return usage.findValues("acked_events").stream().mapToLong(JsonNode::asLong).sum();
  }

  private void runStep(String step) throws Exception {
    runUntilSuccess("rotation", step, "--skip=" + STOPPED_NODE);
  }

  /** A refused command changes nothing, and a slow node may need longer than it waits. */
  private void runUntilSuccess(String... arguments) throws Exception {
    Deadline deadline = Deadline.after(TIMEOUT);
    ProcessCluster.CommandResult result;
    do {
      result = cluster.runCommand(arguments);
    } while (result.exitCode() != 0 && !deadline.isExpired());
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  /** The node's latest identity takes the role of a public one, because the clients trust it. */
  private void installPublicCertificate() throws IOException {
    Files.copy(
        cluster.getDirectory().resolve("nodes", PUBLIC_NODE, "node.pem"),
        cluster.getInstalledFile(PUBLIC_NODE, "client-port.pem"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private void waitForPublicCertificate() throws Exception {
    Object expected =
        PemFiles.readCertificates(cluster.getInstalledFile(PUBLIC_NODE, "client-port.pem"))
            .getFirst();
    Endpoint port = cluster.topology().findNode(PUBLIC_NODE).clientEndpoint();
    Conditions.waitUntil(
        PUBLIC_NODE + " presents the renewed certificate",
        TIMEOUT,
        () -> {
          try (SSLSocket socket =
              (SSLSocket)
                  HttpClients.createClient(cluster.client().caCertificate())
                      .sslContext()
                      .getSocketFactory()
                      .createSocket(port.host(), port.port())) {
            return socket.getSession().getPeerCertificates()[0].equals(expected);
          } catch (IOException _) {
            return false;
          }
        });
  }

  private void waitForProblem(String text) {
    Conditions.waitUntil(
        "the status says: " + text,
        TIMEOUT,
        () -> commands.admin().get("/admin/status").required("problems").toString().contains(text));
  }

  private void assertRefused(ClusterCredentials credentials) {
    try (ClusterConnection connection =
        ClusterConnection.open(
            cluster.topology().listMetadataEndpoints(),
            "a",
            credentials,
            new SimpleMeterRegistry())) {
      Endpoint target = cluster.topology().findNode("query-1").rpcEndpoint();
      CompletableFuture<?> call =
          connection.access().rpc().call(target, NodeStatus.METHOD, "test", 20_000);
      assertThat(call).failsWithin(TIMEOUT).withThrowableOfType(ExecutionException.class);
    }
  }

  private ClusterCredentials loadCredentials(String node) throws IOException {
    return NodeFiles.load(cluster.getInstalledFile(node, "baton.yaml")).loadCredentials();
  }

  private static void truncateFile(Path file) throws IOException {
    String content = Files.readString(file);
    Files.writeString(file, content.substring(0, content.length() - 100));
  }
}
