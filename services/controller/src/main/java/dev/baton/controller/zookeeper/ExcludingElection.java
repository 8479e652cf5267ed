package dev.baton.controller.zookeeper;

import java.lang.reflect.Field;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.FastLeaderElection.Notification;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's election without the votes from and for excluded members. To ZooKeeper they are lost
 * messages, and the quorum's size is unchanged. Runs on the peer's thread.
 *
 * <p>They must not reach its queue: ZooKeeper ends an election only after 200 ms without a better
 * vote, and does not check in that time whether the sender may vote.
 */
final class ExcludingElection implements Election {
  private static final Logger LOG = LoggerFactory.getLogger(ExcludingElection.class);
  private static final Field QUEUE = getField(FastLeaderElection.class, "recvqueue");
  private static final Field SENDER = getField(Notification.class, "sid");
  private static final Field CANDIDATE = getField(Notification.class, "leader");

  /** Leaves ZooKeeper's election loop, which has no other way to withdraw a vote. */
  private static final class WithdrawnVoteException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final QuorumPeer peer;
  private final FastLeaderElection election;
  private final LongPredicate isExcluded;

  /**
   * The caller holds the monitor of {@code peer}, which publishes the new queue to the receiver.
   */
  ExcludingElection(QuorumPeer peer, FastLeaderElection election, LongPredicate isExcluded) {
    this.peer = peer;
    this.election = election;
    this.isExcluded = isExcluded;
    try {
      QUEUE.set(election, new FilteredQueue());
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot set " + QUEUE, e);
    }
  }

  /**
   * Starts a new round if this member voted for another before it began to exclude it. The third
   * would ignore that vote until the exclusion ends, and then both would elect the excluded member.
   */
  @Override
  public @Nullable Vote lookForLeader() throws InterruptedException {
    while (true) {
      try {
        Vote vote = election.lookForLeader();
        if (vote == null || !isExcluded.test(vote.getId())) {
          return vote;
        }
        peer.setPeerState(ServerState.LOOKING);
      } catch (WithdrawnVoteException _) {
        // The state is still LOOKING.
      }
      LOG.info("Withdrawing the vote for the excluded member {}", election.getVote().getId());
    }
  }

  @Override
  public void shutdown() {
    election.shutdown();
  }

  private boolean isIgnored(Notification notification) {
    try {
      return isExcluded.test(SENDER.getLong(notification))
          || isExcluded.test(CANDIDATE.getLong(notification));
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read a vote", e);
    }
  }

  private static Field getField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("cannot find " + type.getName() + "." + name, e);
    }
  }

  @SuppressWarnings("serial")
  private final class FilteredQueue extends LinkedBlockingQueue<Notification> {
    @Override
    public @Nullable Notification poll(long timeout, TimeUnit unit) throws InterruptedException {
      long deadlineNs = System.nanoTime() + unit.toNanos(timeout);
      while (true) {
        if (isExcluded.test(election.getVote().getId())) {
          throw new WithdrawnVoteException();
        }
        Notification next = super.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        if (next == null || !isIgnored(next)) {
          return next;
        }
      }
    }
  }
}
