package dev.baton.controller.restore;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.log.route.Route;
import dev.baton.log.segment.Availability;
import dev.baton.log.segment.LaterSegments;
import dev.baton.log.segment.SegmentStores;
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
import java.util.stream.Collectors;

/**
 * Delays the use of a log that a restore has kept, until nodes that follow the routes have
 * registered again. The controllers refuse the registration of a node that has seen a later route,
 * so nothing is appended, trimmed or answered by routes that omit a segment.
 *
 * <p>A segment with acked records was created while servers in two zones of its log cluster ran, so
 * all zones but one include such a server. The ingest nodes stand in for an external cluster's.
 *
 * <p>A node stores what it has seen with a delay, so the log clusters are then searched for batches
 * in segments that the routes lack.
 *
 * @param lostNames the values of {@code --lost}
 */
public record RouteConfirmation(List<Witness> witnesses, List<String> lostNames) {
  /** Precedes the name of a log cluster in {@code --lost}. */
  public static final String LOG_CLUSTER_PREFIX = "log-cluster:";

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
  static MetadataImage addTo(MetadataImage image, List<String> lostNodes) {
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

    List<Witness> witnesses =
        selected.stream()
            .map(node ->
                new Witness(node.value(), node.version(), lostNodes.contains(node.value().name())))
            .toList();
    return image.replaceTable(
        TABLE, Map.of(Tables.SINGLETON_KEY, new RouteConfirmation(witnesses, lostNodes)));
  }

  /**
   * Ends a pending confirmation, or throws {@link UnavailableException} with the reason. Blocks.
   */
  public static void confirmRoutes(MetadataStore metadata, SegmentStores stores) {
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
    LaterSegments later =
        new LaterSegments(
            Futures.awaitResult(MetadataReads.readValues(metadata, Tables.ROUTES)).stream()
                .collect(Collectors.toMap(Route::partition, Route::nextEpoch)));
    for (LogCluster logCluster :
        Futures.awaitResult(MetadataReads.readValues(metadata, Tables.LOG_CLUSTERS))) {
      if (!logCluster.retired()) {
        pending.value().requireNoLaterSegment(stores, logCluster.name(), later);
      }
    }
    Futures.awaitResult(
        metadata.commit(List.of(TABLE.delete(Tables.SINGLETON_KEY, pending.version()))));
  }

  private void requireNoLaterSegment(SegmentStores stores, String logCluster, LaterSegments later) {
    LaterSegments.Result result =
        stores
            .getStore(logCluster)
            .thenCompose(store -> store.searchSegments(later))
            .exceptionally(failure ->
                new LaterSegments.Result(
                    null, String.valueOf(Futures.unwrapCause(failure).getMessage())))
            .join();
    if (result.segment() != null) {
      throw new UnavailableException(
          "the restored metadata lacks routes: log cluster %s has batches in segment %s; repeat \"baton restore\" with all query nodes present, or else with --discard-log"
              .formatted(logCluster, result.segment()));
    }
    if (result.failure() != null && !isLost(logCluster)) {
      throw new UnavailableException(
          "the restore waits for log cluster %s to confirm that the metadata describes the whole log: %s; start its servers, or stop all nodes and repeat \"baton restore\", adding --lost %s%s"
              .formatted(logCluster, result.failure(), LOG_CLUSTER_PREFIX, logCluster));
    }
  }

  private boolean isLost(String logCluster) {
    return lostNames.contains(LOG_CLUSTER_PREFIX + logCluster)
        || Availability.hasQuorum(
            witnesses.stream()
                .filter(witness -> witness.lost() && logCluster.equals(witness.node().logCluster()))
                .map(witness -> witness.node().zone())
                .toList());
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
