package dev.baton.controller.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Conditions;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs ZooKeeper's election on member 1. The zxids are equal, so the highest ID is the best. */
class ExcludingElectionTest {
  private static final long SELF = 1;
  private static final long HEALTHY = 2;
  private static final long LOSSY = 3;
  private static final int LOOKING_STATE = 0;
  private static final int MESSAGE_VERSION = 2;

  private volatile LongPredicate isExcluded = _ -> false;
  private volatile boolean hasVotedForLossy;
  private QuorumPeer peer;
  private QuorumCnxManager connections;
  private FastLeaderElection stockElection;
  private FutureTask<Vote> result;

  @BeforeEach
  void createElection() throws IOException {
    peer =
        new QuorumPeer() {
          @Override
          public long getLastLoggedZxid() {
            return 0;
          }

          @Override
          public long getCurrentEpoch() {
            return 0;
          }
        };
    peer.setMyid(SELF);
    peer.setCurrentVote(new Vote(SELF, 0));
    InetSocketAddress unused = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Map<Long, QuorumServer> members =
        LongStream.rangeClosed(SELF, LOSSY)
            .boxed()
            .collect(Collectors.toMap(id -> id, id -> new QuorumServer(id, unused, unused)));
    peer.setQuorumVerifier(new QuorumMaj(members), false);
    connections =
        new QuorumCnxManager(peer, SELF, members, null, null, 0, false, 3, false) {
          @Override
          public void toSend(Long memberId, ByteBuffer message) {
            if (memberId == SELF) {
              super.toSend(memberId, message);
            }
          }
        };
    stockElection = new FastLeaderElection(peer, connections);
    Election election = new ExcludingElection(peer, stockElection, id -> isExcluded.test(id));
    stockElection.start();
    result = new FutureTask<>(election::lookForLeader);
  }

  @AfterEach
  void stopElection() {
    stockElection.shutdown();
  }

  @Test
  void betterVotesOfTheExcludedMemberDoNotProlongTheElection() {
    isExcluded = id -> id == LOSSY;
    startElection();
    receiveVote(HEALTHY);

    Conditions.waitUntil(
        "the election ends",
        TestEnsemble.TIMEOUT,
        () -> {
          receiveVote(LOSSY);
          return result.state() == Future.State.SUCCESS;
        });

    assertThat(result.resultNow().getId()).isEqualTo(HEALTHY);
  }

  @Test
  void voteIsWithdrawnWhenItsCandidateBecomesExcluded() {
    // The exclusion begins with the vote, before ZooKeeper's election can end.
    isExcluded =
        id -> {
          if (stockElection.getVote().getId() == LOSSY) {
            hasVotedForLossy = true;
          }
          return id == LOSSY && hasVotedForLossy;
        };
    startElection();
    receiveVote(LOSSY);

    Conditions.waitUntil(
        "the vote is withdrawn",
        TestEnsemble.TIMEOUT,
        () -> hasVotedForLossy && stockElection.getVote().getId() == SELF);
    receiveVote(HEALTHY);

    assertThat(result).succeedsWithin(TestEnsemble.TIMEOUT).returns(HEALTHY, Vote::getId);
  }

  private void startElection() {
    Thread.ofPlatform().daemon().start(result);
    Conditions.waitUntil(
        "the election starts", TestEnsemble.TIMEOUT, () -> stockElection.getLogicalClock() > 0);
  }

  /** Delivers the vote of {@code memberId} for itself, in the current round. */
  private void receiveVote(long memberId) {
    byte[] configuration = peer.getQuorumVerifier().toString().getBytes(UTF_8);
    ByteBuffer message =
        ByteBuffer.allocate(44 + configuration.length)
            .putInt(LOOKING_STATE)
            .putLong(memberId)
            .putLong(0)
            .putLong(stockElection.getLogicalClock())
            .putLong(0)
            .putInt(MESSAGE_VERSION)
            .putInt(configuration.length)
            .put(configuration);
    try {
      Constructor<QuorumCnxManager.Message> constructor =
          QuorumCnxManager.Message.class.getDeclaredConstructor(ByteBuffer.class, long.class);
      constructor.setAccessible(true);
      connections.addToRecvQueue(constructor.newInstance(message, memberId));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot create a message", e);
    }
  }
}
