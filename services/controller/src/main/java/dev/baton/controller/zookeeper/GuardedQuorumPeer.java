package dev.baton.controller.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Futures;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A ZooKeeper server that distrusts its disk after each start, because it cannot tell an old disk
 * from a current one. With a lagging member it could otherwise elect a leader that lacks committed
 * transactions. So until its first synchronization it accepts a leader only if every member answers
 * and none is ahead of that leader. Elections run on the peer's own thread.
 */
final class GuardedQuorumPeer extends QuorumPeer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedQuorumPeer.class);
  private static final long RETRY_DELAY_MS = 200;

  /** Enough for the other members to elect one of themselves. */
  private static final long LOST_LEADER_EXCLUSION_MS = 700;

  private static final int MIN_REDUNDANT_MEMBER_COUNT = 3;

  private final IntFunction<CompletableFuture<MemberHistory>> historyByIndex;
  private final DurableSnapshotLog storage;
  private volatile @Nullable ZKDatabase database;
  private volatile boolean hasSynchronized;
  private long lostLeaderId;
  private long exclusionEndMs = Long.MIN_VALUE;

  GuardedQuorumPeer(
      IntFunction<CompletableFuture<MemberHistory>> historyByIndex, DurableSnapshotLog storage)
      throws SaslException {
    this.historyByIndex = historyByIndex;
    this.storage = storage;
  }

  /** Replaces the storage that ZooKeeper's launcher creates, which has opened no file yet. */
  @Override
  public void setTxnFactory(FileTxnSnapLog stockStorage) {
    super.setTxnFactory(storage);
  }

  @Override
  public void setZKDatabase(ZKDatabase database) {
    super.setZKDatabase(database);
    this.database = database;
  }

  /** Starts empty if the files cannot be loaded, once all other members have loaded theirs. */
  @Override
  public synchronized void start() {
    try {
      super.start();
    } catch (RuntimeException e) {
      // Only loading, which is the first step, fails with this cause.
      if (!(e.getCause() instanceof IOException)
          || getVotingView().size() < MIN_REDUNDANT_MEMBER_COUNT) {
        throw e;
      }
      LOG.error(
          "Cannot load the metadata in {}; it will be copied from the other controllers",
          storage.getSnapDir(),
          e.getCause());
      awaitIntactPeers();
      storage.quarantineFiles();
      requireNonNull(database).clear();
      super.start();
    }
  }

  /** Avoids {@code getLastLoggedZxid}, which would load the database during a synchronization. */
  MemberHistory readHistory() {
    ZKDatabase loaded = database;
    if (!isAlive() || loaded == null || !loaded.isInitialized()) {
      throw new UnavailableException("the metadata server has not loaded its data");
    }
    try {
      return new MemberHistory(
          getAcceptedEpoch(), getCurrentEpoch(), loaded.getDataTreeLastProcessedZxid());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void setZabState(ZabState state) {
    super.setZabState(state);
    if (state == ZabState.BROADCAST) {
      hasSynchronized = true;
    }
  }

  /**
   * Makes an election ignore the votes of the leader that was just lost. After a one-way cut it can
   * still send, and would win although nobody can connect to it. The quorum's size is unchanged.
   */
  @Override
  public synchronized Set<Long> getCurrentAndNextConfigVoters() {
    Set<Long> voters = new HashSet<>(super.getCurrentAndNextConfigVoters());
    if (equals(Thread.currentThread())
        && getPeerState() == ServerState.LOOKING
        && ThreadEventLoop.readMonotonicMs() < exclusionEndMs) {
      voters.remove(lostLeaderId);
    }
    return voters;
  }

  @Override
  protected Election makeLEStrategy() {
    if (hasSynchronized && getCurrentVote().getId() != getMyId()) {
      lostLeaderId = getCurrentVote().getId();
      exclusionEndMs = ThreadEventLoop.readMonotonicMs() + LOST_LEADER_EXCLUSION_MS;
    }
    Election election = super.makeLEStrategy();
    return hasSynchronized
        ? election
        : new Election() {
          @Override
          public @Nullable Vote lookForLeader() throws InterruptedException {
            return electVerifiedLeader(election);
          }

          @Override
          public void shutdown() {
            election.shutdown();
          }
        };
  }

  /** Returns null after a shutdown, as ZooKeeper's own election does. */
  private @Nullable Vote electVerifiedLeader(Election election) throws InterruptedException {
    String loggedReason = "";
    while (isRunning()) {
      try {
        fetchAllHistories();
        Vote vote = election.lookForLeader();
        if (vote != null) {
          verifyLeader(vote.getId());
        }
        return vote;
      } catch (UnavailableException | IOException e) {
        setPeerState(ServerState.LOOKING);
        if (!loggedReason.equals(e.getMessage())) {
          loggedReason = String.valueOf(e.getMessage());
          LOG.info("Not voting yet: {}", loggedReason);
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
    return null;
  }

  /** Every committed transaction is on a second disk, but it could be any of them. */
  private void awaitIntactPeers() {
    while (!getVotingView().keySet().stream()
        .filter(serverId -> serverId != getMyId())
        .allMatch(this::hasData)) {
      if (!isRunning()) {
        throw new CancellationException("the metadata server has stopped");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS));
    }
  }

  private boolean hasData(long serverId) {
    return fetchHistory(serverId)
        .handle((history, failure) -> failure == null && history.lastZxid() > 0)
        .join();
  }

  private void verifyLeader(long leaderId) throws IOException {
    List<MemberHistory> histories = fetchAllHistories();
    // Read last, so that a working leader's progress cannot make it appear to be behind.
    MemberHistory leaderHistory = Futures.awaitResult(fetchHistory(leaderId));
    for (MemberHistory history : histories) {
      if (leaderHistory.isBehind(history)) {
        throw new UnavailableException(
            "the elected server %d has %s, behind %s".formatted(leaderId, leaderHistory, history));
      }
    }
    // An old disk may have forgotten epochs; a new leader must not use one of them again.
    long acceptedEpoch =
        histories.stream().mapToLong(MemberHistory::acceptedEpoch).max().orElseThrow();
    if (acceptedEpoch > leaderHistory.acceptedEpoch()) {
      setAcceptedEpoch(acceptedEpoch);
    }
  }

  private List<MemberHistory> fetchAllHistories() {
    return Futures.awaitResult(
        Futures.collectAll(getVotingView().keySet().stream().map(this::fetchHistory).toList()));
  }

  private CompletableFuture<MemberHistory> fetchHistory(long serverId) {
    return historyByIndex.apply((int) serverId - 1);
  }
}
