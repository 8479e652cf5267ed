package dev.baton.controller.abandon;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.common.InvalidInputException;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.log.route.Segment;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ingest and query nodes that may be running behind a network cut. A refused connection proves
 * nothing, because a firewall can send it. A writer there may still ack, and a replica may have
 * batches whose resends would be stored again.
 */
final class UnreachableNodes {
  /**
   * The nodes that do not answer, except those that the operator has named. They include removed
   * writers, because a node that is cut off can be removed while it runs.
   */
  private final List<String> silentNames;

  /** The nodes that are not running, except those that the operator has named. */
  private final List<String> absentNames;

  UnreachableNodes(ClusterSnapshot snapshot, List<String> stoppedNames) {
    Set<String> writerNames =
        snapshot.routes().values().stream()
            .flatMap(route -> route.segments().stream())
            .map(Segment::writer)
            .collect(Collectors.toSet());
    for (String name : stoppedNames) {
      if (name == null || !(snapshot.nodes().containsKey(name) || writerNames.contains(name))) {
        throw new InvalidInputException(
            "assume_stopped names \"" + name + "\", which is not a registered node");
      }
    }
    absentNames =
        snapshot.nodes().values().stream()
            .filter(node -> !node.isRunning() && !stoppedNames.contains(node.name()))
            .map(NodeObservation::name)
            .toList();
    Stream<String> removedWriters =
        writerNames.stream()
            .filter(name -> !snapshot.nodes().containsKey(name) && !stoppedNames.contains(name));
    silentNames =
        Stream.concat(
                absentNames.stream()
                    .filter(name -> requireNonNull(snapshot.nodes().get(name)).isDown()),
                removedWriters)
            .sorted()
            .toList();
  }

  /** Throws if one of them is a lost writer, or a replica that may have lost events. */
  void requireUninvolved(List<PartitionDamage> damages) {
    List<String> names =
        silentNames.stream()
            .filter(name -> damages.stream().anyMatch(damage -> isInvolved(name, damage)))
            .toList();
    if (!names.isEmpty()) {
      throw new ConflictException(
          "nothing was abandoned, because these nodes do not answer but may still be running: %1$s; a writer's retained events and further acks would be lost, and resends of a replica's events stored twice; start or reconnect them, or make sure that they have stopped and repeat the command with --assume-stopped %1$s"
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
