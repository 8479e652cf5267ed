package dev.baton.logclient;

import dev.baton.common.DeadlineTimer;
import dev.baton.common.EventLoop;
import dev.baton.logclient.protocol.BatchedPoll;
import dev.baton.logclient.protocol.TailReply;
import dev.baton.logclient.protocol.TailRequest;
import dev.baton.logclient.protocol.WriterTransport;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Placement;
import dev.baton.transport.rpc.RpcMethod;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks the standbys who writes a partition whose known writer does not answer. Confined to its
 * loop.
 */
final class WriterLookup {
  private static final long INTERVAL_MS = 150;

  /**
   * After a zone's loss every node looks up a third of the partitions, just when the standbys are
   * busiest.
   */
  private static final int MAX_NODES_PER_ROUND = 6;

  private final EventLoop loop;
  private final WriterDirectory directory;
  private final TableCache<Placement> placements;
  private final BatchedPoll<TailRequest, TailReply> poll;
  private final DeadlineTimer timer;

  /** In the order in which they will be looked up. */
  private final Set<Integer> partitions = new LinkedHashSet<>();

  /**
   * {@code method} selects the connections; they should be those that the caller has open anyway.
   */
  WriterLookup(
      EventLoop loop,
      WriterTransport transport,
      RpcMethod<List<TailRequest>, List<TailReply>> method,
      WriterDirectory directory,
      TableCache<Placement> placements) {
    this.loop = loop;
    this.directory = directory;
    this.placements = placements;
    this.poll =
        new BatchedPoll<>(
            loop,
            transport,
            method,
            (_, request, reply, _) ->
                directory.offerOwnership(request.partition(), reply.ownership()));
    this.timer = new DeadlineTimer(loop, this::sendLookups);
  }

  void requestLookup(int partition) {
    partitions.add(partition);
    timer.runNoLaterThan(loop.monotonicMs() + INTERVAL_MS);
  }

  private void sendLookups() {
    Set<String> askedNodes = new HashSet<>();
    for (int partition : List.copyOf(partitions)) {
      List<String> standbys = listStandbys(partition);
      if (askedNodes.size() < MAX_NODES_PER_ROUND || askedNodes.containsAll(standbys)) {
        askedNodes.addAll(standbys);
        standbys.forEach(node -> poll.addRequest(node, new TailRequest(partition)));
        partitions.remove(partition);
      }
    }
    poll.sendRequests();
  }

  private List<String> listStandbys(int partition) {
    String writer = directory.getOwnership(partition).writer();
    return placements.getValue(partition).stream()
        .flatMap(placement -> placement.writers().stream())
        .filter(node -> !node.equals(writer))
        .toList();
  }
}
