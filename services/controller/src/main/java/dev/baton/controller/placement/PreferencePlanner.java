package dev.baton.controller.placement;

import dev.baton.metadata.registry.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Plans each partition's preference list of writers or of job nodes, one rank at a time.
 *
 * <p>Partitions whose earlier ranks are in the same zones fail over together. Each such group is
 * balanced over the nodes of the other zones, on top of those nodes' own partitions, so the load is
 * even both now and after the loss of a zone. A node keeps a partition unless balance requires a
 * move.
 */
final class PreferencePlanner {
  private static final int RANK_COUNT = 3;

  private final List<List<String>> current;
  private final List<String> nodes;
  private final FailureDomains domains;
  private final List<List<String>> planned = new ArrayList<>();

  private PreferencePlanner(List<List<String>> current, List<NodeInfo> nodes) {
    this.current = current;
    this.nodes = nodes.stream().map(NodeInfo::name).toList();
    this.domains = new FailureDomains(nodes);
    current.forEach(_ -> planned.add(new ArrayList<>()));
  }

  /** Returns the lists by partition; {@code current} if there are no {@code eligibleNodes}. */
  static List<List<String>> planPreferences(
      List<List<String>> current, List<NodeInfo> eligibleNodes) {
    if (eligibleNodes.isEmpty()) {
      return current;
    }
    PreferencePlanner planner = new PreferencePlanner(current, eligibleNodes);
    for (int rank = 0; rank < RANK_COUNT; rank++) {
      planner.planNextRank();
    }
    return planner.planned;
  }

  private void planNextRank() {
    Map<List<String>, List<Integer>> groups = new LinkedHashMap<>();
    for (int partition = 0; partition < planned.size(); partition++) {
      groups
          .computeIfAbsent(domains.listDomains(planned.get(partition)), _ -> new ArrayList<>())
          .add(partition);
    }
    groups.forEach((usedDomains, partitions) -> {
      List<String> candidates = domains.excludeDomains(nodes, usedDomains);
      if (!candidates.isEmpty()) {
        assignGroup(partitions, candidates)
            .forEach((partition, node) -> planned.get(partition).add(node));
      }
    });
  }

  private Map<Integer, String> assignGroup(List<Integer> partitions, List<String> candidates) {
    LoadCounter loads = new LoadCounter(domains);
    planned.stream()
        .filter(list -> !list.isEmpty())
        .forEach(list -> loads.addLoad(list.getFirst(), 1));
    Map<Integer, String> owners = new TreeMap<>();
    for (int partition : partitions) {
      current.get(partition).stream()
          .filter(candidates::contains)
          .findFirst()
          .ifPresent(node -> {
            owners.put(partition, node);
            loads.addLoad(node, 1);
          });
    }
    for (int partition : partitions) {
      if (!owners.containsKey(partition)) {
        String node = loads.findLeastLoaded(candidates).orElseThrow();
        owners.put(partition, node);
        loads.addLoad(node, 1);
      }
    }
    while (true) {
      String destination = loads.findLeastLoaded(candidates).orElseThrow();
      Map.Entry<Integer, String> mostLoaded =
          Collections.max(
              owners.entrySet(), Comparator.comparingInt(owner -> loads.getLoad(owner.getValue())));
      if (!loads.improvesBalance(mostLoaded.getValue(), destination)) {
        return owners;
      }
      loads.moveLoad(mostLoaded.getValue(), destination);
      mostLoaded.setValue(destination);
    }
  }
}
