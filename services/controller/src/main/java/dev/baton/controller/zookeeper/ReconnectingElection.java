package dev.baton.controller.zookeeper;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the connections of an election that does not end. ZooKeeper gives them no timeout, so
 * after a network cut the votes would wait for TCP's next retransmission, for up to two minutes.
 *
 * @param disconnection closes them; ZooKeeper reconnects and repeats its vote within 400 ms
 */
record ReconnectingElection(Election election, Runnable disconnection) implements Election {
  /** Several times the duration of an election. A handshake in progress is not interrupted. */
  private static final long RECONNECT_INTERVAL_MS = 3_000;

  @Override
  public @Nullable Vote lookForLeader() throws InterruptedException {
    AtomicBoolean hasEnded = new AtomicBoolean();
    scheduleDisconnection(hasEnded);
    try {
      return election.lookForLeader();
    } finally {
      hasEnded.set(true);
    }
  }

  @Override
  public void shutdown() {
    election.shutdown();
  }

  /** Closing a TLS socket can block. */
  private void scheduleDisconnection(AtomicBoolean hasEnded) {
    CompletableFuture.delayedExecutor(
            RECONNECT_INTERVAL_MS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(() -> {
          if (!hasEnded.get()) {
            disconnection.run();
            scheduleDisconnection(hasEnded);
          }
        });
  }
}
