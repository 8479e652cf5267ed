package dev.baton.cli.config;

import dev.baton.common.InvalidInputException;
import dev.baton.engine.LogServerSettings;
import dev.baton.metadata.registry.Role;
import java.util.List;
import java.util.Objects;

/** An edit of the topology of a cluster that may be running. */
public record TopologyChange(Topology previous, Topology next) {
  /**
   * Throws {@link InvalidInputException} if running nodes would ignore the edit, or be harmed by
   * it.
   */
  public void requireCompatible() {
    requireUnchanged("partitions", previous.partitions(), next.partitions());
    // A node's index in these lists is its ID in ZooKeeper or in Kafka.
    requireUnchanged("the list of controllers", listControllers(previous), listControllers(next));
    previous
        .logClusters()
        .forEach((name, engine) -> {
          if (engine.equals("kafka") && engine.equals(next.logClusters().get(name))) {
            requireUnchanged(
                "the list of servers of log cluster " + name,
                listLogServers(previous, name),
                listLogServers(next, name));
          }
        });
    next.nodes().forEach(this::requireStablePort);
  }

  /** Default ports depend on the order of a host's nodes. */
  private void requireStablePort(NodeSpecification node) {
    for (NodeSpecification earlier : previous.nodes()) {
      if (earlier.name().equals(node.name())
          && earlier.host().equals(node.host())
          && !Objects.equals(earlier.port(), node.port())) {
        throw new InvalidInputException(
            "the port of node %s would change from %d to %d; set \"port: %2$d\" on it"
                .formatted(node.name(), earlier.port(), node.port()));
      }
    }
  }

  private static List<String> listControllers(Topology topology) {
    return topology.listNodes(Role.CONTROLLER).stream().map(NodeSpecification::name).toList();
  }

  private static List<String> listLogServers(Topology topology, String logCluster) {
    return topology.listLogServers(logCluster).stream()
        .map(LogServerSettings.Server::name)
        .toList();
  }

  private static void requireUnchanged(String subject, Object previousValue, Object nextValue) {
    if (!previousValue.equals(nextValue)) {
      throw new InvalidInputException(
          "%s cannot change from %s to %s; for a new cluster, use a new --dir"
              .formatted(subject, previousValue, nextValue));
    }
  }
}
