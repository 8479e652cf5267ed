package dev.baton.bookkeeper.client;

import dev.baton.common.EventLoop;
import dev.baton.engine.LogServerSettings;
import java.util.concurrent.CompletableFuture;

/** Polls every bookie, and records the results in {@link BookieStates}. */
final class BookieMonitor {
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final int ROUNDS_PER_HEALTHY_POLL = 3;

  private final BookieConnections connections;
  private final BookieStates states;
  private final String localZone;
  private final EventLoop loop;
  private final PendingPolls pollsInFlight = new PendingPolls();
  private long roundCount;

  private BookieMonitor(BookieConnections connections, BookieStates states, String localZone) {
    this.connections = connections;
    this.states = states;
    this.localZone = localZone;
    loop = connections.getLoop();
  }

  /** Polls until {@code connections} is closed. */
  static void startPolling(BookieConnections connections, BookieStates states, String localZone) {
    BookieMonitor monitor = new BookieMonitor(connections, states, localZone);
    monitor.loop.execute(monitor::pollBookies);
  }

  private void pollBookies() {
    boolean pollsAll = roundCount++ % ROUNDS_PER_HEALTHY_POLL == 0;
    for (LogServerSettings.Server server : connections.listServers()) {
      if (pollsInFlight.hasPoll(server.name())) {
        states.suspectBookie(server.name());
      } else if (pollsAll || !states.isWritable(server.name())) {
        pollsInFlight.addPoll(server.name(), roundCount);
        pollBookie(server);
      }
    }
    pollsInFlight
        .findBackloggedBookie(
            connections.listServers().stream().map(LogServerSettings.Server::name).toList(),
            states::isWritable,
            roundCount)
        .ifPresent(connections::resetLossyConnections);
    loop.schedule(POLL_INTERVAL_MS, this::pollBookies);
  }

  private void pollBookie(LogServerSettings.Server server) {
    // Composing contains the exception that a closing client may
    // throw, which would be fatal on this loop.
    CompletableFuture.completedFuture(server.name())
        .thenCompose(connections::readStatus)
        .whenComplete((status, failure) -> {
          if (failure == null) {
            states.recordPoll(server.name(), server.zone().equals(localZone), status.writable());
            connections.connectForReads(server.name());
          } else {
            states.suspectBookie(server.name());
          }
          pollsInFlight.removePoll(server.name());
        });
  }
}
