package dev.baton.controller.zookeeper;

import dev.baton.common.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Properties;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** The settings of the embedded ZooKeeper, tuned to elect a leader about a second after a fault. */
final class ZooKeeperConfiguration extends QuorumPeerConfig {
  /** A transaction that creates 1,000 environments rewrites every bucket of their table. */
  static final int MAX_PACKET_BYTES = 64 << 20;

  static final int INIT_LIMIT_TICKS = 10;

  ZooKeeperConfiguration(MetadataServer.Settings settings) throws IOException, ConfigException {
    parseProperties(buildProperties(settings));
  }

  /** Returns any free loopback port, because the only client is the controller's own gateway. */
  @Override
  public InetSocketAddress getClientPortAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  private static Properties buildProperties(MetadataServer.Settings settings) {
    boolean usesTls = settings.credentials().tls() != null;
    Properties properties = new Properties();
    properties.setProperty("dataDir", settings.directory().toString());
    properties.setProperty(
        "quorumListenOnAllIPs", Boolean.toString(settings.bindHost().equals("0.0.0.0")));
    properties.setProperty("standaloneEnabled", "false");
    properties.setProperty("metricsProvider.className", NullMetricsProvider.class.getName());
    properties.setProperty("tickTime", "200");
    properties.setProperty("syncLimit", "4");
    properties.setProperty("initLimit", Integer.toString(INIT_LIMIT_TICKS));
    properties.setProperty("connectToLearnerMasterLimit", "5");
    properties.setProperty("maxSessionTimeout", "30000");
    properties.setProperty("sslQuorum", Boolean.toString(usesTls));
    properties.setProperty("quorum.auth.enableSasl", "true");
    properties.setProperty("quorum.auth.learnerRequireSasl", "true");
    properties.setProperty("quorum.auth.serverRequireSasl", "true");
    for (int index = 0; index < settings.members().size(); index++) {
      MetadataServer.Member member = settings.members().get(index);
      properties.setProperty(
          "server." + (index + 1),
          member.host() + ":" + member.quorumPort() + ":" + member.electionPort());
    }
    return properties;
  }

  static void configurePacketLimit() {
    System.setProperty("jute.maxbuffer", Integer.toString(MAX_PACKET_BYTES));
  }

  /** Sets what ZooKeeper reads only from process-wide state. */
  static void configureProcess(ClusterCredentials credentials) {
    QuorumSecurity.configureProcess(credentials);
    configurePacketLimit();
    // One session needs no thread pools.
    System.setProperty("zookeeper.nio.numSelectorThreads", "1");
    System.setProperty("zookeeper.nio.numWorkerThreads", "0");
    System.setProperty("zookeeper.commitProcessor.numWorkerThreads", "0");
    // Closing a TLS socket waits for the peer, so a frozen leader would delay the election.
    System.setProperty("zookeeper.learner.closeSocketAsync", "true");
    System.setProperty("zookeeper.leader.closeSocketAsync", "true");
    System.setProperty("zookeeper.learner.asyncSending", "true");
    System.setProperty("zookeeper.admin.enableServer", "false");
    System.setProperty("zookeeper.4lw.commands.whitelist", "");
    System.setProperty("zookeeper.leaderConnectDelayDuringRetryMs", "60");
    System.setProperty("zookeeper.cnxTimeout", "500");
    System.setProperty("zookeeper.fastleader.minNotificationInterval", "50");
    System.setProperty("zookeeper.fastleader.maxNotificationInterval", "400");
    // A leader synchronizes others from memory only, since it would not notice a gap in its log.
    System.setProperty("zookeeper.snapshotSizeFactor", "-1");
    System.setProperty("zookeeper.preAllocSize", "8192");
    System.setProperty("zookeeper.snapSizeLimitInKb", "131072");
  }
}
