package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReconnectingElectionTest {
  @Test
  void electionThatNeedsNewConnectionsEnds() throws InterruptedException {
    CountDownLatch disconnections = new CountDownLatch(1);
    Election blocked =
        new Election() {
          @Override
          public @Nullable Vote lookForLeader() throws InterruptedException {
            return disconnections.await(1, TimeUnit.MINUTES) ? new Vote(1, 0) : null;
          }

          @Override
          public void shutdown() {}
        };

    assertThat(new ReconnectingElection(blocked, disconnections::countDown).lookForLeader())
        .isNotNull();
  }
}
