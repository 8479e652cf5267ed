package dev.baton.controller.placement;

import dev.baton.metadata.registry.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Groups nodes that may fail together: by zone, or each by itself if all share one zone. */
final class FailureDomains {
  private final Map<String, String> domainsByNode = new HashMap<>();

  FailureDomains(List<NodeInfo> nodes) {
    boolean hasSeveralZones = nodes.stream().map(NodeInfo::zone).distinct().count() > 1;
    nodes.forEach(
        node -> domainsByNode.put(node.name(), hasSeveralZones ? node.zone() : node.name()));
  }

  String getDomain(String node) {
    return domainsByNode.getOrDefault(node, node);
  }

  List<String> listDomains(List<String> nodes) {
    return nodes.stream().map(this::getDomain).toList();
  }

  /** Returns the {@code candidates} that are in none of {@code domains}. */
  List<String> excludeDomains(List<String> candidates, List<String> domains) {
    return candidates.stream().filter(node -> !domains.contains(getDomain(node))).toList();
  }
}
