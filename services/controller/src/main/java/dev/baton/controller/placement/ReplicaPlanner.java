package dev.baton.controller.placement;

import dev.baton.metadata.registry.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Plans one step toward two replicas of each partition, in different zones and evenly spread.
 *
 * <p>Replicas hold data that the log no longer has, so a move takes two steps: the list becomes
 * {@code [outgoing, staying, incoming]}, and loses its head once the other two have caught up. No
 * replica, however long its node is down, is dropped unless another one has caught up.
 */
final class ReplicaPlanner {
  private interface MoveFilter {
    boolean allowsMove(int partition, String outgoing, String incoming);
  }

  private static final int REPLICA_COUNT = 2;

  /** Bounds the copies to one node that run only to improve balance. */
  private static final int MAX_INCOMING_COUNT = 16;

  private final FailureDomains domains;
  private final List<String> eligibleNodes;
  private final Predicate<String> isLost;
  private final BiPredicate<Integer, String> isCaughtUp;

  /**
   * Creates a planner for one observed state.
   *
   * @param eligibleNodes the nodes that may receive replicas
   * @param isLost whether a node's replicas are to be re-created elsewhere
   * @param isCaughtUp whether a partition's replica on a node is live and complete
   */
  ReplicaPlanner(
      List<NodeInfo> registeredNodes,
      List<String> eligibleNodes,
      Predicate<String> isLost,
      BiPredicate<Integer, String> isCaughtUp) {
    this.domains = new FailureDomains(registeredNodes);
    this.eligibleNodes = eligibleNodes;
    this.isLost = isLost;
    this.isCaughtUp = isCaughtUp;
  }

  /** Returns the successors of the {@code current} lists, by partition. */
  List<List<String>> planReplicas(List<List<String>> current) {
    List<List<String>> planned = new ArrayList<>();
    LoadCounter loads = new LoadCounter(domains);
    for (List<String> replicas : current) {
      List<String> remaining = finishMove(planned.size(), replicas);
      remaining.reversed().stream().limit(REPLICA_COUNT).forEach(node -> loads.addLoad(node, 1));
      planned.add(remaining);
    }
    planned.forEach(replicas -> addMissingReplicas(replicas, loads));
    for (int partition = 0; partition < planned.size(); partition++) {
      repairReplicas(partition, planned.get(partition), loads);
    }
    balanceReplicas(planned, loads);
    return planned;
  }

  private List<String> finishMove(int partition, List<String> replicas) {
    List<String> remaining = new ArrayList<>(replicas);
    if (replicas.size() > REPLICA_COUNT) {
      List<String> successors = replicas.subList(1, replicas.size());
      if (countCaughtUp(partition, successors) == REPLICA_COUNT) {
        remaining.removeFirst();
      } else if (countCaughtUp(partition, replicas) > 0) {
        successors.reversed().stream().filter(isLost).findFirst().ifPresent(remaining::remove);
      }
    }
    return remaining;
  }

  private void addMissingReplicas(List<String> replicas, LoadCounter loads) {
    for (int index = replicas.size(); index < REPLICA_COUNT; index++) {
      loads
          .findLeastLoaded(listCandidates(replicas))
          .ifPresent(node -> {
            replicas.add(node);
            loads.addLoad(node, 1);
          });
    }
  }

  /** Starts to replace a replica that is lost or that shares its peer's zone. */
  private void repairReplicas(int partition, List<String> replicas, LoadCounter loads) {
    for (int index = 0; index < REPLICA_COUNT && replicas.size() == REPLICA_COUNT; index++) {
      String outgoing = replicas.get(index);
      String staying = replicas.get(1 - index);
      boolean isMisplaced =
          isLost.test(outgoing) || domains.getDomain(outgoing).equals(domains.getDomain(staying));
      if (isMisplaced && isCaughtUp.test(partition, staying)) {
        loads
            .findLeastLoaded(listCandidates(List.of(staying)))
            .ifPresent(incoming -> startMove(replicas, outgoing, incoming, loads));
      }
    }
  }

  /**
   * Prefers moves toward the layout of a new cluster, so that a node that returns regains its
   * shards.
   */
  private void balanceReplicas(List<List<String>> planned, LoadCounter loads) {
    List<List<String>> initialLayout = new ArrayList<>();
    LoadCounter initialLoads = new LoadCounter(domains);
    for (int partition = 0; partition < planned.size(); partition++) {
      initialLayout.add(new ArrayList<>());
      addMissingReplicas(initialLayout.getLast(), initialLoads);
    }
    // No move worsens the balance, so the two passes cannot undo each other.
    Set<String> divergedNodes = new HashSet<>();
    for (int partition = 0; partition < planned.size(); partition++) {
      planned.get(partition).stream()
          .filter(Predicate.not(initialLayout.get(partition)::contains))
          .forEach(divergedNodes::add);
    }
    startBalancingMoves(
        planned,
        loads,
        (partition, outgoing, incoming) ->
            !divergedNodes.contains(incoming)
                && initialLayout.get(partition).contains(incoming)
                && !initialLayout.get(partition).contains(outgoing)
                && loads.getLoad(outgoing)
                    > Math.max(initialLoads.getLoad(outgoing), loads.getLoad(incoming)));
    startBalancingMoves(
        planned, loads, (_, outgoing, incoming) -> loads.improvesBalance(outgoing, incoming));
  }

  private void startBalancingMoves(
      List<List<String>> planned, LoadCounter loads, MoveFilter filter) {
    LoadCounter incomingCounts = new LoadCounter(domains);
    planned.stream()
        .filter(replicas -> replicas.size() > REPLICA_COUNT)
        .forEach(replicas -> incomingCounts.addLoad(replicas.getLast(), 1));
    for (int partition = 0; partition < planned.size(); partition++) {
      List<String> replicas = planned.get(partition);
      if (countCaughtUp(partition, replicas) < REPLICA_COUNT) {
        continue;
      }
      for (int index = 0; index < REPLICA_COUNT && replicas.size() == REPLICA_COUNT; index++) {
        String outgoing = replicas.get(index);
        int movingPartition = partition;
        List<String> destinations =
            listCandidates(List.of(replicas.get(1 - index))).stream()
                .filter(node -> filter.allowsMove(movingPartition, outgoing, node))
                .toList();
        loads
            .findLeastLoaded(destinations)
            .filter(node -> incomingCounts.getLoad(node) < MAX_INCOMING_COUNT)
            .ifPresent(incoming -> {
              startMove(replicas, outgoing, incoming, loads);
              incomingCounts.addLoad(incoming, 1);
            });
      }
    }
  }

  private static void startMove(
      List<String> replicas, String outgoing, String incoming, LoadCounter loads) {
    replicas.remove(outgoing);
    replicas.addFirst(outgoing);
    replicas.add(incoming);
    loads.moveLoad(outgoing, incoming);
  }

  private List<String> listCandidates(List<String> peers) {
    return domains.excludeDomains(eligibleNodes, domains.listDomains(peers));
  }

  private long countCaughtUp(int partition, List<String> replicas) {
    return replicas.stream().filter(node -> isCaughtUp.test(partition, node)).count();
  }
}
