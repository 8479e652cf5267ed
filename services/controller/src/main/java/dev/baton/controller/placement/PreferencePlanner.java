package dev.baton.controller.placement;

import static java.util.Objects.requireNonNull;

import dev.baton.metadata.registry.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
  private final LoadModel model;
  private final List<List<String>> planned = new ArrayList<>();

  private PreferencePlanner(List<List<String>> current, List<NodeInfo> nodes, LoadModel model) {
    this.model = model;
    this.current = current;
    this.nodes = nodes.stream().map(NodeInfo::name).toList();
    this.domains = new FailureDomains(nodes);
    current.forEach(_ -> planned.add(new ArrayList<>()));
  }

  /** Returns the lists by partition; {@code current} if there are no {@code eligibleNodes}. */
  static List<List<String>> planPreferences(
      List<List<String>> current, List<NodeInfo> eligibleNodes, LoadModel model) {
    if (eligibleNodes.isEmpty()) {
      return current;
    }
    PreferencePlanner planner = new PreferencePlanner(current, eligibleNodes, model);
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
    LoadCounter loads = new LoadCounter(domains, model);
    for (int partition = 0; partition < planned.size(); partition++) {
      if (!planned.get(partition).isEmpty()) {
        loads.addPartition(partition, planned.get(partition).getFirst());
      }
    }
    List<Integer> heaviestFirst =
        partitions.stream()
            .sorted(Comparator.comparingInt(model.weights()::getWeight).reversed())
            .toList();
    Map<Integer, String> owners = new TreeMap<>();
    for (int partition : partitions) {
      current.get(partition).stream()
          .filter(candidates::contains)
          .findFirst()
          .ifPresent(node -> {
            owners.put(partition, node);
            loads.addPartition(partition, node);
          });
    }
    for (int partition : heaviestFirst) {
      if (!owners.containsKey(partition)) {
        String node = loads.findLeastLoaded(partition, candidates).orElseThrow();
        owners.put(partition, node);
        loads.addPartition(partition, node);
      }
    }
    while (moveOnePartition(heaviestFirst, owners, candidates, loads)) {}
    return owners;
  }

  /** Relieves the most utilized node that a move can relieve. Returns whether there was one. */
  private boolean moveOnePartition(
      List<Integer> partitions,
      Map<Integer, String> owners,
      List<String> candidates,
      LoadCounter loads) {
    List<Integer> ordered = new ArrayList<>(partitions);
    ordered.sort(
        Comparator.comparingDouble(
            partition -> -loads.getUtilization(requireNonNull(owners.get(partition)))));
    Map<Integer, String> destinationsByWeight = new HashMap<>();
    for (int partition : ordered) {
      String source = requireNonNull(owners.get(partition));
      String destination =
          destinationsByWeight.computeIfAbsent(
              model.weights().getWeight(partition),
              _ -> loads.findLeastLoaded(partition, candidates).orElseThrow());
      if (loads.improvesBalance(partition, source, destination)) {
        loads.movePartition(partition, source, destination);
        owners.put(partition, destination);
        return true;
      }
    }
    return false;
  }
}
