package dev.baton.testing.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.config.Topology;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.cli.local.HeapSizing;
import dev.baton.cli.local.LocalJvmOptions;
import dev.baton.cli.local.NodeCommandLine;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.DurableFiles;
import dev.baton.common.TestPorts;
import dev.baton.metadata.registry.Role;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.Haproxy;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts the example deployment behind the shipped HAProxy configuration. As on Kubernetes, a
 * stopped node's name does not resolve, and the node returns on another address.
 */
class RollingRestartIT {
  private static final String ENGINE =
      System.getenv().getOrDefault("BATON_TEST_ENGINE", "bookkeeper");

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  @TempDir Path proxyDirectory;

  private final Map<String, String> addressesByHost = new HashMap<>();
  private final Map<String, Process> processes = new HashMap<>();
  private int startCount;
  private ClusterDirectory deployment;
  private Topology topology;
  private Haproxy proxy;

  @Test
  void restartsOnNewAddressesAndDrainsFailNoRequest() throws Exception {
    startCluster();
    proxy.waitForWeights();
    CheckedLoad load = cluster.startLoad();
    int earlierFailureCount = proxy.listFailedRequests().size();

    for (NodeSpecification node : topology.nodes()) {
      stopNode(node);
      startNode(node);
      proxy.setAddress(node, getAddress(node));
      waitUntilReady(node);
      proxy.waitUntilUp(node);
    }
    runCommand("node", "drain", "ingest-1", "--dir=" + cluster.getDirectory());
    runCommand("node", "drain", "query-1", "--dir=" + cluster.getDirectory());
    assertThat(isReady(topology.findNode("ingest-1"))).isFalse();
    assertThat(isReady(topology.findNode("query-1"))).isFalse();
    for (JsonNode partition : cluster.client().connectAdmin().get("/admin/partitions")) {
      assertThat(partition.required("replicas")).hasSize(2);
      assertThat(partition.required("replicas").toString()).doesNotContain("query-1");
      assertThat(partition.required("writer").asText()).isNotEqualTo("ingest-1");
    }
    stopNode(topology.findNode("query-1"));
    runCommand("node", "undrain", "ingest-1", "--dir=" + cluster.getDirectory());
    proxy.waitUntilUp(topology.findNode("ingest-1"));
    assertThat(cluster.runCommand("actions", "--dir=" + cluster.getDirectory()).output())
        .containsPattern("200 +POST +/admin/nodes/query-1/drain")
        .doesNotContain("GET");
    load.waitForAnswers();

    List<String> failures = proxy.listFailedRequests().stream().skip(earlierFailureCount).toList();
    cluster.logStep("failed requests: " + failures);
    long unannouncedStopCount = proxy.countUnannouncedStops();
    load.assertPromises();
    assertThat(failures)
        .as("requests whose connection a node refused or broke")
        .noneMatch(line -> line.matches(".* S[CHD]-- .*") && !line.contains("<NOSRV>"));
    // Starved nodes miss their health checks and their own deadlines.
    cluster.assertTimeBound("no failed request", () -> assertThat(failures).isEmpty());
    cluster.assertTimeBound(
        "removal within drain_seconds", () -> assertThat(unannouncedStopCount).isZero());
  }

  @Test
  void queryOnAFrozenNodeEndsBeforeTheServerTimeout() throws Exception {
    startCluster();
    List<NodeSpecification> queryNodes = topology.listNodes(Role.QUERY);
    topology.nodes().forEach(proxy::waitUntilUp);
    String key = cluster.admin().createEnvironment("frozen", List.of(0)).queryKey();
    ApiClient client =
        cluster
            .client()
            .connectUrl(proxy.findUrl(Role.QUERY), key)
            .withTimeout(Duration.ofMinutes(3));
    // No replica reaches this position, so the query waits on its node for 15 s.
    Future<?> query =
        CompletableFuture.runAsync(
                () -> client.post("/1/query/__all__", Map.of("min_positions", List.of("0:1000:0"))),
                Thread::startVirtualThread)
            .exceptionally(_ -> null);
    Deadline.after(Duration.ofSeconds(2)).sleepUntilExpired();
    assertThat(query).isNotDone();

    List<ProcessHandle> frozen =
        queryNodes.stream().map(node -> processes.get(node.name()).toHandle()).toList();
    NodeFaults.signalProcesses("STOP", frozen);
    try {
      assertThat(query).succeedsWithin(Duration.ofSeconds(45));
    } finally {
      NodeFaults.signalProcesses("CONT", frozen);
    }
  }

  private void startCluster() throws Exception {
    String example =
        Files.readString(Path.of("../../deploy/topology.yaml"))
            .replace("partitions: 256", "partitions: 4")
            .replace("bookkeeper", ENGINE)
            .replaceAll(".*green.*\n", "");
    String text = example;
    for (int port = TestPorts.reserveBlock(); text.contains(".example.com"); port += 4) {
      text =
          text.replaceFirst("\\S+\\.example\\.com", "node-%1$d.test, port: %1$d".formatted(port));
    }
    deployment = deployTopology("cluster", text);
    topology = deployment.readDeployment().orElseThrow().topology();
    for (NodeSpecification node : topology.nodes()) {
      startNode(node);
    }
    topology.nodes().forEach(this::waitUntilReady);

    // Another authority stands in for a public one.
    Path issuer =
        deployTopology("public", example.replaceAll("\\S+\\.example\\.com", "127.0.0.1")).path();
    Files.copy(issuer.resolve("nodes/ingest-1/node.pem"), proxyDirectory.resolve("public.pem"));
    Files.copy(deployment.path().resolve("ca.pem"), proxyDirectory.resolve("ca.pem"));
    proxy = new Haproxy(cluster, proxyDirectory, topology, this::getAddress);
    Conditions.waitUntil(
        "HAProxy listens",
        Duration.ofSeconds(30),
        () -> Files.exists(proxyDirectory.resolve("admin.sock")));

    ClusterFile direct = ClusterFile.readFrom(deployment.path());
    List<ClusterFile.Node> balancedNodes =
        topology.nodes().stream()
            .map(node ->
                new ClusterFile.Node(
                    node.name(),
                    node.role().toString(),
                    node.zone(),
                    null,
                    null,
                    proxy.findUrl(node.role()),
                    node.logCluster()))
            .toList();
    new ClusterFile(direct.adminToken(), direct.partitionCount(), balancedNodes, "public/ca.pem")
        .writeTo(cluster.getDirectory());
    cluster.connectClient();
  }

  private ClusterDirectory deployTopology(String name, String text) throws Exception {
    Path directory = cluster.getDirectory();
    runCommand(
        "deploy",
        "--topology=" + Files.writeString(directory.resolve(name + ".yaml"), text),
        "--data-root=" + directory.resolve("data"),
        "--dir=" + directory.resolve(name));
    return new ClusterDirectory(directory.resolve(name));
  }

  /** The node listens only on an address that no node has had before. */
  private void startNode(NodeSpecification node) throws IOException {
    String address = "127.0.2." + ++startCount;
    cluster.logStep("start " + node.name() + " on " + address);
    addressesByHost.put(node.host(), address);
    Path file = deployment.getConfigurationFile(node.name());
    assertThat(file).content().contains("bind_host:");
    Files.writeString(
        file, Files.readString(file).replaceFirst("bind_host:.*", "bind_host: " + address));
    List<String> options =
        new ArrayList<>(LocalJvmOptions.selectForNode(node, HeapSizing.PREALLOCATED));
    options.add("-Djdk.net.hosts.file=" + writeHostsFile());
    processes.put(
        node.name(),
        cluster.startProcess(
            node.name(),
            NodeCommandLine.buildCommand(options, List.of("server", "--config=" + file))));
  }

  private void stopNode(NodeSpecification node) throws IOException, InterruptedException {
    cluster.logStep("stop " + node.name());
    Process process = processes.get(node.name());
    process.destroy();
    assertThat(process.waitFor(Duration.ofMinutes(1))).as("%s has exited", node.name()).isTrue();
    addressesByHost.remove(node.host());
    writeHostsFile();
  }

  private Path writeHostsFile() throws IOException {
    StringBuilder text =
        new StringBuilder(
            "127.0.0.1 localhost "
                + Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst()
                + "\n");
    addressesByHost.forEach((host, address) -> text.append(address + " " + host + "\n"));
    Path file = cluster.getDirectory().resolve("hosts");
    DurableFiles.replaceFile(file, text.toString().getBytes(UTF_8));
    return file;
  }

  private String getAddress(NodeSpecification node) {
    return addressesByHost.get(node.host());
  }

  private void waitUntilReady(NodeSpecification node) {
    Conditions.waitUntil(node.name() + " is ready", Duration.ofMinutes(5), () -> isReady(node));
  }

  /** Uses curl, because this JVM cannot resolve the name in the node's certificate. */
  private boolean isReady(NodeSpecification node) {
    assertThat(processes.get(node.name()).isAlive()).as("%s runs", node.name()).isTrue();
    try {
      return new ProcessBuilder(
                  "curl",
                  "--silent",
                  "--fail",
                  "--max-time",
                  "10",
                  "--noproxy",
                  "*",
                  "--cacert",
                  deployment.path().resolve("ca.pem").toString(),
                  "--resolve",
                  node.clientEndpoint() + ":" + getAddress(node),
                  "https://" + node.clientEndpoint() + "/readyz")
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    ProcessCluster.CommandResult result = cluster.runCommand(arguments);
    cluster.logStep(result.output());
    assertThat(result.exitCode()).as(result.output()).isZero();
  }
}
