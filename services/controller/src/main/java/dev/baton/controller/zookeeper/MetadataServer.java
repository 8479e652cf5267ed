package dev.baton.controller.zookeeper;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Endpoint;
import dev.baton.common.FatalErrors;
import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** The ZooKeeper server inside a controller, and the gateway through which nodes use it. */
public final class MetadataServer implements Service {
  /** The address of one server. */
  public record Member(String host, int quorumPort, int electionPort) {}

  /**
   * The configuration of one server.
   *
   * @param members all servers, in the same order on each
   */
  public record Settings(
      List<Member> members,
      int selfIndex,
      String bindHost,
      Path directory,
      ClusterCredentials credentials) {}

  private static final int RETAINED_SNAPSHOT_COUNT = 3;
  private static final long PURGE_INTERVAL_MS = 60_000;

  private final GuardedQuorumPeer peer;
  private final Path directory;
  private final MetadataGateway gateway;
  private final ThreadEventLoop purgeLoop = new ThreadEventLoop("metadata-purge");

  private MetadataServer(GuardedQuorumPeer peer, Settings settings) {
    this.peer = peer;
    this.directory = settings.directory();
    this.gateway = new MetadataGateway(this::findServingEndpoint, settings.credentials().secret());
  }

  /**
   * Starts the server in the background.
   *
   * @param historyByIndex asks the member at an index for its {@link #readHistory()}
   */
  public static MetadataServer start(
      Settings settings, IntFunction<CompletableFuture<MemberHistory>> historyByIndex)
      throws IOException {
    ZooKeeperConfiguration.configureProcess(settings.credentials());
    Files.createDirectories(settings.directory());
    Files.writeString(
        settings.directory().resolve("myid"), Integer.toString(settings.selfIndex() + 1));
    GuardedQuorumPeer peer =
        new GuardedQuorumPeer(historyByIndex, new DurableSnapshotLog(settings.directory()));
    Thread.ofPlatform().name("metadata-server").daemon().start(() -> runPeer(peer, settings));
    MetadataServer server = new MetadataServer(peer, settings);
    server.purgeLoop.schedule(PURGE_INTERVAL_MS, server::purgeOldFiles);
    return server;
  }

  /** Returns whether this server is synchronized with a quorum. */
  public boolean isServing() {
    return peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
  }

  /** Returns whether this server believes that it leads; after a pause, that may be out of date. */
  public boolean isLeader() {
    return isServing() && peer.getPeerState() == QuorumPeer.ServerState.LEADING;
  }

  /** Serves {@link MetadataProtocol#METHOD}. Thread-safe and non-blocking. */
  public CompletableFuture<MetadataReply> handleRequest(MetadataRequest request) {
    return gateway.handleRequest(request);
  }

  public MemberHistory readHistory() {
    return peer.readHistory();
  }

  @Override
  public void close() {
    purgeLoop.close();
    gateway.close();
    peer.shutdown();
  }

  private Optional<Endpoint> findServingEndpoint() {
    return isServing()
        ? Optional.of(
            new Endpoint(InetAddress.getLoopbackAddress().getHostAddress(), peer.getClientPort()))
        : Optional.empty();
  }

  /** ZooKeeper's own schedule is hourly at best. */
  private void purgeOldFiles() {
    try {
      PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    purgeLoop.schedule(PURGE_INTERVAL_MS, this::purgeOldFiles);
  }

  private static void runPeer(GuardedQuorumPeer peer, Settings settings) {
    try {
      new QuorumPeerMain() {
        @Override
        protected QuorumPeer getQuorumPeer() {
          return peer;
        }
      }.runFromConfig(new ZooKeeperConfiguration(settings));
    } catch (Exception e) {
      if (peer.isRunning()) {
        FatalErrors.haltProcess(e);
      }
    }
  }
}
