package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.config.ConfigurationFiles;
import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.config.Topology;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.ClusterCredentials;
import dev.baton.common.Conditions;
import dev.baton.common.TestPorts;
import dev.baton.common.UnavailableException;
import dev.baton.engine.LogEngine;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentStore;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.ClusterConnection;
import dev.baton.node.NodeStatus;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.Verifier;
import dev.baton.verify.probe.ProbeListener;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs what {@code baton deploy} generates by default, on loopback. */
class SecureDeploymentIT {
  @RegisterExtension static final ProcessCluster COMMANDS = new ProcessCluster();

  private static ClusterDirectory directory;
  private static Topology topology;
  private static ClusterClient client;

  @BeforeAll
  static void deployCluster() throws Exception {
    String text =
        Files.readString(Path.of("../../deploy/topology.yaml"))
            .replace("partitions: 256", "partitions: 4")
            .replaceAll("host: [^}]*", "host: 127.0.0.1")
            .replaceFirst("host: ", "port: " + TestPorts.reserveBlock() + ", host: ");
    Path topologyFile = Files.writeString(COMMANDS.getDirectory().resolve("hosts.yaml"), text);
    topology = ConfigurationFiles.readYaml(topologyFile, Topology.class);
    directory = new ClusterDirectory(COMMANDS.getDirectory().resolve("cluster"));
    assertSuccess(
        "deploy",
        "--topology=" + topologyFile,
        "--data-root=" + COMMANDS.getDirectory().resolve("data"));
    for (NodeSpecification node : topology.nodes()) {
      COMMANDS.startCommand(
          node.name(), "server", "--config=" + directory.getConfigurationFile(node.name()));
    }
    client = ClusterClient.openDirectory(directory.path());
    for (ClusterFile.Node node : client.file().nodes()) {
      Conditions.waitUntil(
          node.name() + " is ready",
          Duration.ofMinutes(5),
          () -> readStatus(node, "wrong", "/readyz") == 200);
    }
  }

  @Test
  void keepsPromisesThroughSwitchWithTls() throws Exception {
    Verifier verifier =
        Verifier.start(
            client, Duration.ofMillis(200), ProbeListener.forDelays(System.out::println));
    try (verifier) {
      assertSuccess("switch", "start", "green");

      CheckedLoad.assertReport(COMMANDS, verifier.finishRun(null));
    }
  }

  @Test
  void onlyTheOwnerCanReadDataDirectories() throws IOException {
    for (ClusterFile.Node node : client.file().nodes()) {
      assertThat(Files.getPosixFilePermissions(Path.of(node.dataDir())))
          .as(node.name())
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void clientPortsRefuseWrongTokens() {
    for (ClusterFile.Node node : client.file().nodes()) {
      assertThat(readStatus(node, "wrong", "/metrics")).isEqualTo(401);
      assertThat(readStatus(node, client.file().adminToken(), "/metrics")).isEqualTo(200);
    }
    assertThat(readStatus(client.file().getNode("controller-1"), "wrong", "/admin/partitions"))
        .isEqualTo(401);
    assertThat(
            readStatus(
                client.file().getNode("query-1"),
                client.file().adminToken(),
                "/1/events?partition=0"))
        .isEqualTo(401);
    assertThatThrownBy(
            () -> client.connectRole(ClusterFile.INGEST, "wrong").post("/1/batch/api", List.of()))
        .hasMessageContaining("unknown key");
  }

  @Test
  void internalPortsRefuseWrongSecretAndMissingCertificate() throws IOException {
    ClusterCredentials valid =
        NodeFiles.load(directory.getConfigurationFile("job-1")).loadCredentials();
    try (ClusterConnection member = openConnection(valid)) {
      assertThat(listInternalCalls(member.access(), member.access().metadata()))
          .allSatisfy(call -> assertThat(call).succeedsWithin(Duration.ofMinutes(1)));
      for (ClusterCredentials invalid :
          List.of(
              new ClusterCredentials("wrong", valid.tls()),
              new ClusterCredentials(valid.secret(), null))) {
        try (ClusterConnection other = openConnection(invalid)) {
          assertThat(listInternalCalls(other.access(), member.access().metadata()))
              .allSatisfy(call ->
                  assertThat(call)
                      .failsWithin(Duration.ofMinutes(1))
                      .withThrowableOfType(ExecutionException.class));
        }
      }
    }
  }

  @Test
  void quorumPortsRefuseClientWithoutCertificate() {
    for (NodeSpecification controller : topology.listNodes(Role.CONTROLLER)) {
      for (int port :
          List.of(
              controller.toMetadataMember().quorumPort(),
              controller.toMetadataMember().electionPort())) {
        assertThatThrownBy(
                () -> {
                  try (Socket socket =
                      client
                          .http()
                          .sslContext()
                          .getSocketFactory()
                          .createSocket(controller.host(), port)) {
                    socket.setSoTimeout(30_000);
                    socket.getInputStream().read();
                  }
                })
            .isInstanceOfAny(SSLException.class, SocketException.class);
      }
    }
  }

  /**
   * Calls each node's RPC port, ZooKeeper and the bookies with the credentials of {@code access}.
   */
  private static List<CompletableFuture<?>> listInternalCalls(
      ClusterAccess access, MetadataStore validMetadata) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    topology
        .nodes()
        .forEach(node ->
            calls.add(access.rpc().call(node.rpcEndpoint(), NodeStatus.METHOD, "test", 20_000)));
    validMetadata.watchTable(Tables.SETTINGS).join();
    calls.add(access.metadata().readTable(Tables.SETTINGS));
    SegmentStore store =
        LogEngine.findEngine("bookkeeper")
            .openStore(
                topology.describeLogCluster("blue"),
                new ClusterAccess(
                    "a", access.credentials(), validMetadata, access.rpc(), access.meters()));
    calls.add(
        store
            .createSegment(new SegmentId(-1, 1, ThreadLocalRandom.current().nextLong()))
            .thenCompose(appender -> appender.appendRecord(new byte[1]))
            .whenCompleteAsync((_, _) -> store.close()));
    return calls;
  }

  private static ClusterConnection openConnection(ClusterCredentials credentials) {
    return ClusterConnection.open(
        topology.listMetadataEndpoints(), "a", credentials, new SimpleMeterRegistry());
  }

  private static int readStatus(ClusterFile.Node node, String token, String path) {
    try {
      client.connectUrl(node.url(), token).get(path);
      return 200;
    } catch (ApiException e) {
      return e.getStatus();
    } catch (UnavailableException _) {
      return 503;
    }
  }

  private static void assertSuccess(String... arguments) throws Exception {
    ProcessCluster.CommandResult result =
        COMMANDS.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory.path()))
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.output()).isZero();
  }
}
