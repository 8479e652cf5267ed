package dev.baton.kafka.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.Futures;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.engine.DiskCounter;
import dev.baton.engine.LogServerSettings;
import dev.baton.engine.LogServerSettings.Server;
import dev.baton.engine.LogServerStartup;
import dev.baton.kafka.client.ClientSettings;
import dev.baton.kafka.client.PeerSecurity;
import dev.baton.kafka.metadata.SegmentTable;
import dev.baton.node.NodeContext;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An unmodified Kafka broker, and on three nodes a KRaft controller, in this process. */
public final class EmbeddedBroker implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedBroker.class);

  private final KafkaServer server;
  private final ScheduledExecutorService counterThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-counter").daemon().factory());

  private EmbeddedBroker(KafkaServer server, DiskCounter counter) {
    this.server = server;
    counterThread.scheduleWithFixedDelay(
        () -> {
          try {
            counter.advanceCount();
          } catch (UnavailableException e) {
            LOG.debug("Cannot advance the disk counter", e);
          }
        },
        0,
        1,
        TimeUnit.SECONDS);
  }

  /** Blocks until the broker serves, which needs Baton's controllers and a majority of Kafka's. */
  public static EmbeddedBroker start(LogServerSettings settings, NodeContext node) {
    Server self = settings.findServer(node.self().name());
    DiskCounter counter =
        LogServerStartup.retryUntilAvailable(
            () -> new DiskCounter(node.dataDirectory(), node, settings.logCluster(), "kafka"));
    if (counter.isStale()) {
      waitUntilRejoinIsSafe(settings, node);
    }
    UUID clusterId =
        UUID.nameUUIDFromBytes(
            (node.cluster().awaitSettings().clusterId() + "/" + settings.logCluster())
                .getBytes(UTF_8));
    KafkaServer server =
        new KafkaServer(
            BrokerSettings.createProperties(
                settings,
                self,
                node.dataDirectory().resolve("kafka"),
                node.cluster().credentials()),
            new Uuid(clusterId.getMostSignificantBits(), clusterId.getLeastSignificantBits()));
    // It has Kafka's metadata again, and is outside every in-sync
    // set until it has that partition's data.
    counter.markRestored();
    node.health()
        .addReadinessCheck(() ->
            server.countLaggingPartitions() == 0
                ? List.of()
                : List.of("the log server is catching up with its peers"));
    return new EmbeddedBroker(server, counter);
  }

  @Override
  public void close() {
    counterThread.shutdown();
    server.close();
  }

  private static void waitUntilRejoinIsSafe(LogServerSettings settings, NodeContext node) {
    Server self = settings.findServer(node.self().name());
    String peers =
        settings.servers().stream()
            .filter(server -> !server.equals(self))
            .map(server -> server.endpoint().toString())
            .collect(Collectors.joining(","));
    SegmentTable segments = new SegmentTable(node.cluster().metadata(), settings.logCluster());
    try (Admin admin =
        new ClientSettings(peers, PeerSecurity.createClientProperties(node.cluster().credentials()))
            .createAdmin()) {
      LogServerStartup.retryUntilAvailable(() -> {
        boolean hasData = !Futures.awaitResult(segments.listSegments()).isEmpty();
        Optional<String> obstacle =
            hasData
                ? RejoinCheck.findFailedPrecondition(
                    admin, BrokerSettings.getNodeId(settings, self))
                : Optional.empty();
        if (obstacle.isPresent()) {
          throw new UnavailableException("its disk is empty or old, and " + obstacle.get());
        }
        return true;
      });
    }
  }
}
