package dev.baton.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Secrets;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.CountedNode;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The topology that a restore runs on. The cluster that the metadata came from may still run, so a
 * restore that discards the log keeps none of the metadata's addresses.
 */
public record RestoreTarget(List<NodeInfo> nodes, List<LogCluster> logClusters) {
  /**
   * Adds the query nodes of {@code image} that are not lost, if this is the same cluster at the
   * same addresses. A controller's topology lacks the nodes that were added after its installation.
   */
  RestoreTarget withAddedNodes(MetadataImage image, List<String> lostNodes) {
    Map<String, NodeInfo> added = image.readTable(Tables.NODES);
    boolean hasSameController = hasControllerOf(image);
    nodes.forEach(node -> added.remove(node.name()));
    added
        .values()
        .removeIf(node ->
            !hasSameController || node.role() != Role.QUERY || lostNodes.contains(node.name()));
    return new RestoreTarget(
        Stream.concat(nodes.stream(), added.values().stream()).toList(), logClusters);
  }

  private boolean hasControllerOf(MetadataImage image) {
    Collection<NodeInfo> stored = image.readTable(Tables.NODES).values();
    return nodes.stream()
        .filter(node -> node.role() == Role.CONTROLLER)
        .map(NodeInfo::rpcEndpoint)
        .anyMatch(
            endpoint -> stored.stream().anyMatch(node -> node.rpcEndpoint().equals(endpoint)));
  }

  /** A lost node's space still counts. Other hosts were installed with their whole topology. */
  private Map<String, CountedNode> collectCountedNodes(MetadataImage image) {
    if (!hasControllerOf(image)) {
      return Map.of();
    }
    Map<String, CountedNode> counted = image.readTable(CountedNode.TABLE);
    image.readTable(Tables.NODES).values().stream()
        .filter(node -> node.role() == Role.QUERY)
        .forEach(node -> counted.putIfAbsent(node.name(), new CountedNode(node.zone(), 0)));
    return counted;
  }

  /** Returns {@code image} with only this topology's nodes and log clusters. */
  MetadataImage replaceAddresses(MetadataImage image) {
    Map<String, NodeInfo> storedNodes = image.readTable(Tables.NODES);
    Map<String, NodeInfo> keptNodes = new HashMap<>();
    nodes.stream()
        .filter(node -> storedNodes.containsKey(node.name()))
        .forEach(node -> keptNodes.put(node.name(), node));

    Map<String, LogCluster> stored = image.readTable(Tables.LOG_CLUSTERS);
    Map<String, LogCluster> registered = new HashMap<>();
    for (LogCluster own : logClusters) {
      registered.put(own.name(), mergeSettings(own, stored.getOrDefault(own.name(), own)));
    }
    if (registered.values().stream().allMatch(LogCluster::retired)) {
      registered.put(logClusters.getFirst().name(), logClusters.getFirst());
    }
    return image
        .replaceTable(CountedNode.TABLE, collectCountedNodes(image))
        .replaceTable(Tables.NODES, keptNodes)
        .replaceTable(Tables.LOG_CLUSTERS, registered);
  }

  /**
   * Returns the query nodes on which a restore places a data partition, and installs its backup. If
   * each placed node is absent or lost, any other will do: replicas copy from all of them. The
   * hosts' topologies may differ in age, so that choice is a rank of each name: the lowest of all
   * nodes is also the lowest in its own host's topology.
   */
  public static List<String> selectReplicas(
      Placement placement, List<String> queryNodeNames, List<String> lostNodes) {
    List<String> available =
        queryNodeNames.stream().filter(name -> !lostNodes.contains(name)).toList();
    List<String> candidates = available.isEmpty() ? queryNodeNames : available;
    return placement.replicas().stream().anyMatch(candidates::contains)
        ? placement.replicas().stream().filter(queryNodeNames::contains).toList()
        : List.of(
            Collections.min(
                candidates,
                Comparator.comparing(
                    name -> Secrets.hashSecret(placement.partition() + "/" + name))));
  }

  /** Returns {@code image} without the placements, drains and demotions of other nodes. */
  MetadataImage replacePlacements(MetadataImage image, List<String> lostNodes) {
    List<String> names = nodes.stream().map(NodeInfo::name).toList();
    List<String> queryNodeNames =
        nodes.stream().filter(node -> node.role() == Role.QUERY).map(NodeInfo::name).toList();
    Map<String, Placement> placements = image.readTable(Tables.PLACEMENTS);
    placements.replaceAll((_, placement) ->
        new Placement(
            placement.partition(),
            placement.writers().stream().filter(names::contains).toList(),
            placement.replicas().isEmpty()
                ? List.of()
                : selectReplicas(placement, queryNodeNames, lostNodes),
            placement.jobNodes().stream().filter(names::contains).toList()));
    return retainKeys(retainKeys(image, Tables.DRAINS, names), Tables.DEMOTIONS, names)
        .replaceTable(Tables.PLACEMENTS, placements);
  }

  /**
   * Returns a function that keeps the name of a log cluster that accepts segments, and replaces any
   * other with the first that does. {@code image} is a result of {@link #replaceAddresses}.
   */
  UnaryOperator<String> createLogClusterSelector(MetadataImage image) {
    Map<String, LogCluster> registered = image.readTable(Tables.LOG_CLUSTERS);
    List<String> usable =
        logClusters.stream()
            .map(LogCluster::name)
            .filter(name -> !requireNonNull(registered.get(name)).retired())
            .toList();
    return name -> usable.contains(name) ? name : usable.getFirst();
  }

  private static <T> MetadataImage retainKeys(
      MetadataImage image, Table<T> table, List<String> keys) {
    Map<String, T> values = image.readTable(table);
    values.keySet().retainAll(keys);
    return image.replaceTable(table, values);
  }

  /** Client properties hold credentials, so they apply only to the same servers. */
  private static LogCluster mergeSettings(LogCluster own, LogCluster stored) {
    return own.engine().equals(stored.engine()) && own.address().equals(stored.address())
        ? stored
        : new LogCluster(
            own.name(),
            own.engine(),
            own.address(),
            own.clientProperties(),
            stored.retired(),
            stored.fallback());
  }
}
