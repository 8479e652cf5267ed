package dev.baton.replica;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.Polling;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.CountedNode;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import java.util.Map;
import java.util.TreeMap;

/** Finds the query nodes whose space counts although the installed topology may lack them. */
public final class CountedNodes {
  private CountedNodes() {}

  /**
   * Records the registered query nodes, and returns the zones, by name, of all recorded ones that
   * no deployment has removed since. Blocks until the controllers have a quorum.
   *
   * @param removalCounts by name: how often a deployment has deleted the node from the topology
   */
  public static Map<String, String> collectZones(
      NodeContext node, Map<String, Integer> removalCounts) {
    Map<String, String> zones = new TreeMap<>();
    Polling.waitUntil(
        Long.MAX_VALUE / 2,
        () -> {
          try {
            recordNodes(node, removalCounts.getOrDefault(node.self().name(), 0))
                .forEach((name, counted) -> {
                  if (counted.removalCount() >= removalCounts.getOrDefault(name, 0)) {
                    zones.put(name, counted.zone());
                  }
                });
            return true;
          } catch (ConflictException | UnavailableException _) {
            return false;
          }
        });
    return zones;
  }

  private static Map<String, CountedNode> recordNodes(NodeContext node, int ownRemovalCount) {
    MetadataStore metadata = node.cluster().metadata();
    Map<String, CountedNode> counted = new TreeMap<>();
    Futures.awaitResult(metadata.readTable(CountedNode.TABLE))
        .forEach((name, entry) -> counted.put(name, entry.value()));
    for (Versioned<NodeInfo> entry :
        Futures.awaitResult(metadata.readTable(Tables.NODES)).values()) {
      NodeInfo info = entry.value();
      int removalCount = info.name().equals(node.self().name()) ? ownRemovalCount : 0;
      CountedNode stored = counted.get(info.name());
      if (info.role() == Role.QUERY
          && (stored == null
              || stored.removalCount() < removalCount
              || !stored.zone().equals(info.zone()))) {
        counted.put(
            info.name(),
            Futures.awaitResult(
                    metadata.updateEntry(
                        CountedNode.TABLE,
                        info.name(),
                        current ->
                            new CountedNode(
                                info.zone(),
                                Math.max(
                                    removalCount,
                                    current.map(CountedNode::removalCount).orElse(0)))))
                .value());
      }
    }
    return counted;
  }
}
