package dev.baton.controller.api;

import dev.baton.common.BatonException;
import dev.baton.common.ConflictException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.audit.AuditReport;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.controller.status.ClusterStatus;
import dev.baton.controller.status.ConsumerView;
import dev.baton.controller.status.NodeView;
import dev.baton.controller.status.PartitionView;
import dev.baton.log.route.Route;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the status, the audit, and the partitions, consumers and nodes. */
public final class ClusterApi {
  record Removal(String removed) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClusterApi.class);

  private final MetadataStore metadata;
  private final Supplier<ClusterSnapshot> snapshots;
  private final Supplier<ClusterStatus> status;

  public ClusterApi(
      MetadataStore metadata, Supplier<ClusterSnapshot> snapshots, Supplier<ClusterStatus> status) {
    this.metadata = metadata;
    this.snapshots = snapshots;
    this.status = status;
  }

  public void addRoutes(AdminRouter router) {
    router.addRoute("GET", "/status", _ -> status.get());
    router.addRoute("GET", "/audit", _ -> AuditReport.readFrom(metadata));
    router.addRoute("GET", "/partitions", _ -> listPartitions());
    router.addRoute("GET", "/consumers", _ -> listConsumers());
    router.addRoute(
        "DELETE", "/consumers/{name}", request -> removeConsumer(request.pathParameter("name")));
    router.addRoute("GET", "/nodes", _ -> NodeView.listNodes(snapshots.get()));
    router.addRoute(
        "DELETE", "/nodes/{name}", request -> removeNode(request.pathParameter("name")));
  }

  private List<PartitionView> listPartitions() {
    SortedMap<Integer, Route> routes = Futures.awaitResult(MetadataReads.readRoutes(metadata));
    ClusterSnapshot snapshot = snapshots.get();
    return routes.headMap(snapshot.settings().partitionCount()).values().stream()
        .map(route -> PartitionView.of(route, snapshot))
        .toList();
  }

  private List<ConsumerView> listConsumers() {
    ClusterSnapshot snapshot = snapshots.get();
    return Futures.awaitResult(MetadataReads.readValues(metadata, Tables.CONSUMERS)).stream()
        .map(consumer -> ConsumerView.of(consumer, snapshot))
        .toList();
  }

  /** Removes a user's consumer by its name or its ID. */
  private Removal removeConsumer(String name) {
    Map<String, Versioned<ConsumerProgress>> consumers =
        Futures.awaitResult(metadata.readTable(Tables.CONSUMERS));
    Versioned<ConsumerProgress> entry =
        consumers.get(
            consumers.containsKey(name)
                ? name
                : ConsumerProgress.formatKey(ConsumerProgress.Kind.USER, name));
    if (entry == null) {
      throw new BatonException(ErrorCode.NOT_FOUND, "consumer \"" + name + "\" is not registered");
    }
    if (entry.value().kind() != ConsumerProgress.Kind.USER) {
      throw new ConflictException(
          "consumer \""
              + name
              + "\" cannot be removed: replicas and jobs move to live nodes automatically");
    }
    Futures.awaitResult(
        metadata.commit(List.of(Tables.CONSUMERS.delete(entry.value().key(), entry.version()))));
    LOG.info("Removed consumer {}", entry.value().key());
    return new Removal(entry.value().key());
  }

  /** Removes a node that is down, with its replicas, unless one of those may be the last copy. */
  private Removal removeNode(String name) {
    ClusterSnapshot snapshot = snapshots.get();
    NodeObservation node = snapshot.nodes().get(name);
    Versioned<NodeInfo> entry = Futures.awaitResult(metadata.readTable(Tables.NODES)).get(name);
    if (node == null || entry == null) {
      throw new BatonException(ErrorCode.NOT_FOUND, "node \"" + name + "\" is not registered");
    }
    if (!node.isDown()) {
      throw new ConflictException("node \"" + name + "\" is running; stop it first");
    }
    LogServerRemoval.checkRemoval(node.info(), snapshot);
    List<Change> changes = new ArrayList<>(List.of(Tables.NODES.delete(name, entry.version())));
    snapshot.placements().values().stream()
        .filter(placement -> placement.value().replicas().contains(name))
        .forEach(placement -> changes.add(dropReplica(placement, name, snapshot)));
    Futures.awaitResult(
            metadata.readEntry(
                Tables.CONSUMERS, ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, name)))
        .ifPresent(consumer ->
            changes.add(Tables.CONSUMERS.delete(consumer.value().key(), consumer.version())));
    Futures.awaitResult(metadata.readEntry(Tables.DRAINS, name))
        .ifPresent(drain -> changes.add(Tables.DRAINS.delete(name, drain.version())));
    Futures.awaitResult(metadata.commit(changes));
    LOG.info("Removed node {}", name);
    return new Removal(name);
  }

  private static Change dropReplica(
      Versioned<Placement> entry, String node, ClusterSnapshot snapshot) {
    Placement placement = entry.value();
    int partition = placement.partition();
    if (snapshot.listReplicas(partition).stream()
        .noneMatch(replica -> replica.stalenessMs() <= ClusterSnapshot.FRESHNESS_BOUND_MS)) {
      throw new ConflictException(
          "node \"%s\" may hold the last copy of partition %d: no other replica has caught up"
              .formatted(node, partition));
    }
    List<String> replicas =
        placement.replicas().stream().filter(replica -> !replica.equals(node)).toList();
    return Tables.PLACEMENTS.put(
        partition,
        new Placement(partition, placement.writers(), replicas, placement.jobNodes()),
        entry.version());
  }
}
