package dev.baton.controller.abandon;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.log.segment.SegmentId;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.transport.rpc.ConnectionRefusedException;
import dev.baton.transport.rpc.RpcClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The ingest and query nodes that may be running behind a network cut: they do not answer, and
 * their hosts refuse no connection. A writer there may still ack, and a replica may have batches
 * whose resends would be stored again.
 */
final class UnreachableNodes {
  private static final long TIMEOUT_MS = 3_000;

  private final Map<String, CompletableFuture<Boolean>> mayBeRunning = new TreeMap<>();

  /** The nodes that are not running, except those that the operator has named. */
  private final List<String> absentNames;

  /** Starts to probe the nodes that are down, except {@code stoppedNames}. */
  UnreachableNodes(RpcClient rpc, ClusterSnapshot snapshot, List<String> stoppedNames) {
    for (String name : stoppedNames) {
      if (name == null || !snapshot.nodes().containsKey(name)) {
        throw new InvalidInputException(
            "assume_stopped names \"" + name + "\", which is not a registered node");
      }
    }
    absentNames =
        snapshot.nodes().values().stream()
            .filter(node -> !node.isRunning() && !stoppedNames.contains(node.name()))
            .map(NodeObservation::name)
            .toList();
    for (NodeObservation node : snapshot.nodes().values()) {
      if (node.isDown() && !stoppedNames.contains(node.name())) {
        // Only the outcome of the connection counts, so any method serves.
        mayBeRunning.put(
            node.name(),
            rpc.call(
                    node.info().rpcEndpoint(),
                    AbandonMethods.INSPECT,
                    new SegmentId(0, 0, 0),
                    TIMEOUT_MS)
                .handle((_, failure) ->
                    failure == null
                        || !(Futures.unwrapCause(failure) instanceof ConnectionRefusedException)));
      }
    }
  }

  /** Throws if one of them is a lost writer, or a replica that may have lost events. Blocks. */
  void requireUninvolved(List<PartitionDamage> damages) {
    List<String> names =
        mayBeRunning.entrySet().stream()
            .filter(
                entry -> damages.stream().anyMatch(damage -> isInvolved(entry.getKey(), damage)))
            .filter(entry -> entry.getValue().join())
            .map(Map.Entry::getKey)
            .toList();
    if (!names.isEmpty()) {
      throw new ConflictException(
          "nothing was abandoned, because these nodes do not answer but may still be running: %1$s; a writer's retained events and further acks would be lost, and resends of a replica's events stored twice; reconnect them, or make sure that they have stopped and repeat the command with --assume-stopped %1$s"
              .formatted(String.join(",", names)));
    }
    requireRunningReplicas(damages);
  }

  /**
   * A stopped replica may have a flush that it has not published, and the only copy of batch IDs.
   */
  private void requireRunningReplicas(List<PartitionDamage> damages) {
    List<String> names =
        absentNames.stream()
            .filter(name -> damages.stream().anyMatch(damage -> mayHaveLostEvents(name, damage)))
            .toList();
    if (!names.isEmpty()) {
      throw new ConflictException(
          "nothing was abandoned, because these query nodes are not running, and resends of the events on their disks could be stored twice: %1$s; start them, or if they cannot return, repeat the command with --assume-stopped %1$s"
              .formatted(String.join(",", names)));
    }
  }

  private static boolean mayHaveLostEvents(String nodeName, PartitionDamage damage) {
    return damage.hasReplicaOn(nodeName) && !damage.listUnreplicatedRanges().isEmpty();
  }

  private static boolean isInvolved(String nodeName, PartitionDamage damage) {
    return damage.mayBeRetainedOn(nodeName)
        || (damage.isCurrentSegmentLost()
            && damage.route().listWritersFrom(damage.route().currentSegment()).contains(nodeName))
        || mayHaveLostEvents(nodeName, damage);
  }
}
