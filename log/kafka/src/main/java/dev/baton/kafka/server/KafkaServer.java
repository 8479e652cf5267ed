package dev.baton.kafka.server;

import dev.baton.common.Service;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.server.ProcessRole;
import org.apache.kafka.server.ServerSocketFactory;
import org.apache.kafka.server.common.MetadataVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's broker and, if configured, its controller. They are assembled as in {@link
 * KafkaRaftServer}, whose shutdown would wait five minutes when the other nodes have stopped first.
 */
final class KafkaServer implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaRaftServer.class);
  private static final Duration LEADER_HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  private final BrokerServer broker;
  private final Optional<ControllerServer> controller;

  /** Formats the storage if it is empty, and blocks until the broker serves. */
  KafkaServer(Map<String, String> properties, Uuid clusterId) {
    KafkaConfig configuration = new KafkaConfig(properties);
    formatStorage(configuration, clusterId);
    var storage = KafkaRaftServer.initializeLogDirs(configuration, LOG, "");
    SharedServer shared =
        new SharedServer(
            configuration,
            storage._1(),
            Time.SYSTEM,
            Server.initializeMetrics(configuration, Time.SYSTEM, clusterId.toString()),
            CompletableFuture.completedFuture(
                QuorumConfig.parseVoterConnections(configuration.quorumConfig().voters())),
            List.of(),
            new StandardFaultHandlerFactory(),
            ServerSocketFactory.INSTANCE);
    broker = new BrokerServer(shared);
    controller =
        configuration.processRoles().contains(ProcessRole.ControllerRole)
            ? Optional.of(
                new ControllerServer(shared, KafkaRaftServer.configSchema(), storage._2()))
            : Optional.empty();
    controller.ifPresent(ControllerServer::startup);
    broker.startup();
  }

  /** Counts the partitions of which this broker is a replica, but not in sync. */
  long countLaggingPartitions() {
    int nodeId = broker.config().nodeId();
    return broker.metadataCache().currentImage().topics().topicsById().values().stream()
        .flatMap(topic -> topic.partitions().values().stream())
        .filter(partition ->
            Replicas.contains(partition.replicas, nodeId)
                && !Replicas.contains(partition.isr, nodeId))
        .count();
  }

  @Override
  public void close() {
    broker.shutdown(LEADER_HANDOVER_TIMEOUT);
    controller.ifPresent(ControllerServer::shutdown);
  }

  private static void formatStorage(KafkaConfig configuration, Uuid clusterId) {
    try {
      new Formatter()
          .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
          .setClusterId(clusterId.toString())
          .setNodeId(configuration.nodeId())
          .addDirectory(configuration.metadataLogDir())
          .setMetadataLogDirectory(configuration.metadataLogDir())
          .setControllerListenerName(BrokerSettings.CONTROLLER_LISTENER)
          .setReleaseVersion(MetadataVersion.latestProduction())
          .setIgnoreFormatted(true)
          .run();
    } catch (Exception e) {
      throw new IllegalStateException(
          "cannot format " + configuration.metadataLogDir() + ": " + e.getMessage(), e);
    }
  }
}
