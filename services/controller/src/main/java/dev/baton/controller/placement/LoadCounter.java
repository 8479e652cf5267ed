package dev.baton.controller.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts the partitions of each node and of each failure domain. */
final class LoadCounter {
  private final FailureDomains domains;
  private final Map<String, Integer> nodeLoads = new HashMap<>();
  private final Map<String, Integer> domainLoads = new HashMap<>();

  LoadCounter(FailureDomains domains) {
    this.domains = domains;
  }

  int getLoad(String node) {
    return nodeLoads.getOrDefault(node, 0);
  }

  void addLoad(String node, int delta) {
    nodeLoads.merge(node, delta, Integer::sum);
    domainLoads.merge(domains.getDomain(node), delta, Integer::sum);
  }

  void moveLoad(String source, String destination) {
    addLoad(source, -1);
    addLoad(destination, 1);
  }

  /** Returns whether moving one partition would bring the two nodes' loads closer. */
  boolean improvesBalance(String source, String destination) {
    return getLoad(source) - getLoad(destination) > 1;
  }

  /** Breaks ties by the domain's load, and then by the order of {@code candidates}. */
  Optional<String> findLeastLoaded(List<String> candidates) {
    return candidates.stream()
        .min(
            Comparator.comparingInt(this::getLoad)
                .thenComparingInt(node -> domainLoads.getOrDefault(domains.getDomain(node), 0)));
  }
}
