package dev.baton.controller.restore;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Delays the use of a log that a restore has kept, until nodes that follow the routes have
 * registered again. The controllers refuse the registration of a node that has seen a later route,
 * so nothing is appended, trimmed or answered by routes that omit a segment.
 *
 * <p>A segment with acked records was created while servers in two zones of its log cluster ran, so
 * all zones but one include such a server. The ingest nodes stand in for an external cluster's.
 */
public record RouteConfirmation(List<Witness> witnesses) {
  /** Has one entry while the confirmation is pending. Earlier releases never read it. */
  static final Table<RouteConfirmation> TABLE =
      new Table<>("route-confirmation", RouteConfirmation.class, 0);

  /**
   * A log server or an ingest node.
   *
   * @param entryVersion of its restored entry in {@link Tables#NODES}
   * @param lost the restore does not wait for it
   */
  record Witness(NodeInfo node, long entryVersion, boolean lost) {}

  /** Returns {@code image} with a pending confirmation. */
  static MetadataImage addTo(MetadataImage image, RestoreTarget target, List<String> lostNodes) {
    Collection<Versioned<NodeInfo>> nodes = image.readEntries(Tables.NODES).values();
    Set<Versioned<NodeInfo>> selected = new LinkedHashSet<>();
    for (LogCluster logCluster : image.readTable(Tables.LOG_CLUSTERS).values()) {
      if (!logCluster.retired()) {
        List<Versioned<NodeInfo>> servers =
            nodes.stream()
                .filter(node -> logCluster.name().equals(node.value().logCluster()))
                .toList();
        selected.addAll(
            servers.isEmpty()
                ? nodes.stream().filter(node -> node.value().role() == Role.INGEST).toList()
                : servers);
      }
    }
    List<String> awaitedNames =
        target.nodes().stream()
            .map(NodeInfo::name)
            .filter(name -> !lostNodes.contains(name))
            .toList();
    List<Witness> witnesses =
        selected.stream()
            .map(node ->
                new Witness(
                    node.value(), node.version(), !awaitedNames.contains(node.value().name())))
            .toList();
    return image.replaceTable(
        TABLE, Map.of(Tables.SINGLETON_KEY, new RouteConfirmation(witnesses)));
  }

  /**
   * Ends a pending confirmation, or throws {@link UnavailableException} with the reason. Blocks.
   */
  public static void confirmRoutes(MetadataStore metadata) {
    Versioned<RouteConfirmation> pending =
        Futures.awaitResult(metadata.readEntry(TABLE, Tables.SINGLETON_KEY)).orElse(null);
    if (pending == null) {
      return;
    }
    List<String> awaitedNames =
        pending.value().listAwaitedNames(Futures.awaitResult(metadata.readTable(Tables.NODES)));
    if (!awaitedNames.isEmpty()) {
      throw new UnavailableException(
          "the restore waits for %s to confirm that the metadata describes the whole log; start those nodes, or stop all nodes and repeat \"baton restore\", adding --lost %s"
              .formatted(awaitedNames, String.join(",", awaitedNames)));
    }
    Futures.awaitResult(
        metadata.commit(List.of(TABLE.delete(Tables.SINGLETON_KEY, pending.version()))));
  }

  private List<String> listAwaitedNames(Map<String, Versioned<NodeInfo>> registered) {
    List<Witness> missing =
        witnesses.stream()
            .filter(witness -> {
              Versioned<NodeInfo> entry = registered.get(witness.node().name());
              return entry != null && entry.version() == witness.entryVersion();
            })
            .toList();
    return missing.stream()
        .filter(witness -> !witness.lost())
        .map(Witness::node)
        .filter(node ->
            node.role() == Role.INGEST
                || missing.stream()
                    .map(Witness::node)
                    .anyMatch(other ->
                        Objects.equals(other.logCluster(), node.logCluster())
                            && !other.zone().equals(node.zone())))
        .map(NodeInfo::name)
        .toList();
  }
}
