package dev.baton.kafka.server;

import static dev.baton.kafka.client.KafkaCalls.awaitReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Conditions;
import dev.baton.common.ExpectedFailure;
import dev.baton.common.Futures;
import dev.baton.common.TestPorts;
import dev.baton.engine.RegisteredSegmentStores;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentReader;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A user's cluster with Kafka's default settings and SCRAM authentication. */
@Timeout(180)
class ScramClusterTest {
  /** More than a client has producers. */
  private static final int SEGMENT_COUNT = 16;

  private final List<KafkaServer> servers = new ArrayList<>();
  private final String controllerAddress = reserveAddress();
  private String adminAddress;
  private String clientAddress;

  @BeforeEach
  void startBrokers(@TempDir Path directory) {
    Uuid clusterId = Uuid.randomUuid();
    for (int id = 1; id <= 3; id++) {
      adminAddress = reserveAddress();
      clientAddress = reserveAddress();
      servers.add(
          TestBrokers.startStockServer(
              Map.ofEntries(
                  Map.entry("node.id", Integer.toString(id)),
                  Map.entry("broker.rack", "rack-" + id),
                  Map.entry("process.roles", id == 1 ? "broker,controller" : "broker"),
                  Map.entry("log.dirs", directory.resolve("broker-" + id).toString()),
                  Map.entry("log.cleaner.dedupe.buffer.size", Integer.toString(2 << 20)),
                  Map.entry(
                      "listeners",
                      "PLAINTEXT://%s,SASL_PLAINTEXT://%s".formatted(adminAddress, clientAddress)
                          + (id == 1 ? ",CONTROLLER://" + controllerAddress : "")),
                  Map.entry(
                      "listener.security.protocol.map",
                      "PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT"),
                  // To the others, a stop of the last broker then looks like a crash.
                  Map.entry("controlled.shutdown.enable", Boolean.toString(id < 3)),
                  Map.entry("broker.heartbeat.interval.ms", "200"),
                  Map.entry("sasl.enabled.mechanisms", "SCRAM-SHA-512"),
                  Map.entry(
                      "listener.name.sasl_plaintext.scram-sha-512.sasl.jaas.config",
                      ScramLoginModule.class.getName() + " required;"),
                  Map.entry("controller.listener.names", "CONTROLLER"),
                  Map.entry("controller.quorum.voters", "1@" + controllerAddress)),
              clusterId));
    }
  }

  @AfterEach
  void stopBrokers() {
    servers.reversed().forEach(KafkaServer::close);
  }

  @Test
  void appendsResumeAfterAFailedAuthentication(@TempDir Path directory) {
    try (TestBrokers baton = new TestBrokers(directory, new ClusterCredentials("secret", null))) {
      setPassword("expected");
      SegmentStore store = openStore(baton, "expected");
      setPassword("changed");
      openStore(baton, "changed");
      assertThat(createSegments(store))
          .anyMatch(outcome -> outcome.contains("Authentication failed"));

      setPassword("expected");
      Conditions.waitUntil(
          "every producer appends",
          TestBrokers.TIMEOUT,
          () -> createSegments(store).stream().allMatch("created"::equals));
    }
  }

  @Test
  void openSegmentsContinueThroughAChangeOfPassword(@TempDir Path directory) {
    try (TestBrokers baton = new TestBrokers(directory, new ClusterCredentials("secret", null));
        RegisteredSegmentStores stores = new RegisteredSegmentStores(baton.access)) {
      registerPassword(baton, "previous");
      SegmentStore store = stores.getStore("scram").join();
      SegmentId id = TestSegments.createId();
      SegmentAppender appender = store.createSegment(id).join();
      SegmentReader reader = store.openReader(id);

      registerPassword(baton, "changed");
      assertThat(stores.getStore("scram").join()).isSameAs(store);

      List<CompletableFuture<Long>> appends = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        appends.add(appender.appendRecord(new byte[] {(byte) index}));
        if (index % 25 == 10) {
          store.replaceClientProperties(createProperties("changed"));
        }
      }
      List<Long> offsets = Futures.collectAll(appends).join();
      assertThat(offsets).isSorted();
      assertThat(reader.readRecords(offsets.getFirst(), offsets.getLast() + 1, 1 << 20).join())
          .isNotEmpty();
      assertThat(store.fenceSegment(id).join()).isEqualTo(offsets.getLast() + 1);
      TestBrokers.waitUntilHealthy(store);
    }
  }

  /** Kafka's timers set a lower bound of 7 s, whatever the machine's speed. */
  @Test
  @ExpectedFailure(bug = "K47", message = "an append after a broker's crash")
  void crashOfABrokerWithDefaultTimeoutsStallsAppendsForUnderFiveSeconds(@TempDir Path directory) {
    try (TestBrokers baton = new TestBrokers(directory, new ClusterCredentials("secret", null))) {
      setPassword("expected");
      SegmentAppender appender =
          openStore(baton, "expected").createSegment(TestSegments.createId()).join();
      Thread crash = Thread.ofPlatform().start(servers.removeLast()::close);

      for (int remainingCount = 2; remainingCount > 0; remainingCount -= crash.isAlive() ? 0 : 1) {
        assertThat(appender.appendRecord(new byte[1]))
            .as("an append after a broker's crash")
            .succeedsWithin(Duration.ofSeconds(5));
      }
    }
  }

  private void registerPassword(TestBrokers baton, String password) {
    setPassword(password);
    openStore(baton, password);
    baton
        .access
        .metadata()
        .updateEntry(
            Tables.LOG_CLUSTERS,
            "scram",
            _ -> new LogCluster("scram", "kafka", clientAddress, createProperties(password), false))
        .join();
    baton.access.metadata().refreshCaches().join();
  }

  /** Returns "created" or the failure for each segment. */
  private static List<String> createSegments(SegmentStore store) {
    return Futures.awaitResult(
        Futures.collectAll(
            Stream.generate(TestSegments::createId)
                .limit(SEGMENT_COUNT)
                .map(id ->
                    store
                        .createSegment(id)
                        .thenApply(_ -> "created")
                        .exceptionally(Throwable::toString))
                .toList()));
  }

  private SegmentStore openStore(TestBrokers baton, String password) {
    return TestBrokers.waitUntilHealthy(
        baton.openStore("scram", clientAddress, createProperties(password)));
  }

  private static Map<String, String> createProperties(String password) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "SCRAM-SHA-512",
        "sasl.jaas.config",
        "%s required username=baton password=%s;"
            .formatted(ScramLoginModule.class.getName(), password));
  }

  private void setPassword(String password) {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", adminAddress))) {
      awaitReply(
          admin
              .alterUserScramCredentials(
                  List.of(
                      new UserScramCredentialUpsertion(
                          "baton",
                          new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4_096),
                          password)))
              .all());
    }
  }

  private static String reserveAddress() {
    return "127.0.0.1:" + TestPorts.reservePort();
  }
}
