package dev.baton.controller.zookeeper;

import dev.baton.common.CorruptDataException;
import dev.baton.common.Endpoint;
import dev.baton.common.PeriodicTask;
import dev.baton.common.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ZooKeeper server on verified files, and their upkeep. Thread-safe. */
final class EmbeddedZooKeeper implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
  private static final long STAMP_INTERVAL_MS = 1_000;
  private static final long MAINTENANCE_INTERVAL_MS = 60_000;

  private final MetadataServer.Settings settings;
  private final MemberStateFile stateFile;
  private final DurableSnapshotLog storage;
  private final VotingGuard guard;
  private final GuardedQuorumPeer peer;
  private final List<Service> tasks;
  private volatile @Nullable String damage;

  EmbeddedZooKeeper(
      MetadataServer.Settings settings, MemberStateFile stateFile, MemberClient members)
      throws IOException {
    this.settings = settings;
    this.stateFile = stateFile;
    storage = new DurableSnapshotLog(settings.directory(), stateFile);
    guard = new VotingGuard(stateFile, members);
    peer = new GuardedQuorumPeer(stateFile, guard, storage);
    // ZooKeeper's shutdown needs a database, which its launcher sets only later.
    peer.setZKDatabase(new ZKDatabase(storage));
    tasks =
        List.of(
            new PeriodicTask(
                "metadata-stamp", STAMP_INTERVAL_MS, guard::isVerified, guard::publishStamp),
            new PeriodicTask(
                "metadata-maintenance",
                MAINTENANCE_INTERVAL_MS,
                peer::isServing,
                this::maintainFiles));
  }

  /** Throws {@link CorruptDataException} if ZooKeeper cannot load the files. */
  void runUntilClosed() throws Exception {
    try {
      new QuorumPeerMain() {
        @Override
        protected QuorumPeer getQuorumPeer() {
          return peer;
        }
      }.runFromConfig(new ZooKeeperConfiguration(settings));
    } catch (RuntimeException e) {
      // Only loading, which is the first step, fails with this cause.
      if (e.getCause() instanceof IOException cause) {
        close();
        throw new CorruptDataException(
            "cannot load " + storage.getSnapDir() + ": " + cause.getMessage(), e);
      }
      throw e;
    }
  }

  GuardedQuorumPeer peer() {
    return peer;
  }

  /** Returns whether the disk is known to hold all that this member has acknowledged. */
  boolean isVerified() {
    return guard.isVerified();
  }

  boolean isLeader() {
    return peer.getPeerState() == QuorumPeer.ServerState.LEADING;
  }

  Endpoint getEndpoint() {
    return new Endpoint(InetAddress.getLoopbackAddress().getHostAddress(), peer.getClientPort());
  }

  /** Returns the fault that remained after the last upkeep, or a difference from the leader. */
  Optional<String> findDamage() {
    return Optional.ofNullable(damage)
        .or(() -> peer.isServing() ? peer.getTree().findDivergence() : Optional.empty());
  }

  /** Scrubs the files, supersedes damaged ones by a snapshot of the memory, and purges old ones. */
  void maintainFiles() {
    try {
      Optional<String> found = storage.findDamage();
      found.ifPresent(
          cause -> LOG.error("The metadata files are damaged, and will be rewritten: {}", cause));
      if (found.isPresent() || storage.needsSnapshot()) {
        saveSnapshot();
      }
      damage = found.flatMap(_ -> storage.findDamage()).orElse(null);
      storage.purgeOldFiles();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    tasks.forEach(Service::close);
    storage.markStopped();
    peer.shutdown();
    stateFile.close();
  }

  /**
   * A synchronization fills a new tree, so one that is in use while the peer serves is complete.
   */
  private void saveSnapshot() throws IOException {
    // This may wait for an fsync, during which an election can replace the tree.
    storage.rollLog();
    ZKDatabase database = peer.getDatabase();
    DataTree tree = database.getDataTree();
    if (peer.isServing() && tree.equals(database.getDataTree())) {
      storage.save(tree, database.getSessionWithTimeOuts(), true);
    }
  }
}
