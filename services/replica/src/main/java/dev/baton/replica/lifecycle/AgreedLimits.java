package dev.baton.replica.lifecycle;

import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.EnvironmentLimits;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeCondition;
import dev.baton.node.NodeContext;
import dev.baton.node.StorageMethods;
import dev.baton.replica.ReplicaSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The limits of environments, and the most lenient limits of any registered query node. A retention
 * decision binds all replicas, so one node's wrong configuration must not make it. Thread-safe and
 * non-blocking.
 */
final class AgreedLimits {
  /**
   * The limits on which one decision rests.
   *
   * @param environments those that have limits, by ID
   */
  record Snapshot(
      ReplicaSettings settings,
      Map<String, String> zones,
      Map<Integer, Environment> environments) {}

  /** The configured limits, by node name. Release 0.1.0 never reads this table. */
  private static final Table<ReplicaSettings> TABLE =
      new Table<>(StorageMethods.LIMITS_TABLE_NAME, ReplicaSettings.class, 0);

  private final String nodeName;
  private final ReplicaSettings configured;
  private final Map<String, String> zones;
  private final MetadataStore metadata;
  private final TableCache<NodeInfo> nodes;
  private final TableCache<ReplicaSettings> published;
  private final TableCache<Environment> environments;
  private final Map<Integer, Environment> limitedEnvironments = new ConcurrentSkipListMap<>();

  /** Blocks until the tables have loaded. */
  AgreedLimits(NodeContext node, ReplicaSettings configured, Map<String, String> configuredZones) {
    zones = new ConcurrentHashMap<>(configuredZones);
    this.configured = configured;
    nodeName = node.self().name();
    metadata = node.cluster().metadata();
    nodes = node.cluster().awaitTable(Tables.NODES);
    published = node.cluster().awaitTable(TABLE);
    environments = node.cluster().awaitTable(Tables.ENVIRONMENTS);
    nodes.addListener(name ->
        nodes
            .getValue(name)
            .filter(info -> info.role() == Role.QUERY)
            .ifPresent(info -> zones.put(name, info.zone())));
    environments.addListener(key ->
        limitedEnvironments.compute(
            Integer.valueOf(key),
            (_, _) ->
                environments
                    .getValue(key)
                    .filter(each -> !each.resolveLimits().equals(EnvironmentLimits.NONE))
                    .orElse(null)));
  }

  boolean hasLimit() {
    return configured.hasLimit() || !limitedEnvironments.isEmpty();
  }

  Snapshot takeSnapshot() {
    return new Snapshot(computeLimits(), collectZones(), new LinkedHashMap<>(limitedEnvironments));
  }

  /**
   * Returns the checks under which a decision on {@code environmentIds} commits only while the
   * limits that it has {@code used} are in force. Throws {@link ConflictException} if they are not.
   */
  List<Change> listChecks(Snapshot used, Set<Integer> environmentIds) {
    List<Change> checks = new ArrayList<>();
    if (used.settings().hasLimit()) {
      // The versions are read before the values, so a change in between fails the commit.
      for (String name : used.zones().keySet()) {
        checks.add(
            TABLE.check(
                name, published.getEntry(name).map(Versioned::version).orElse(Versioned.ABSENT)));
      }
      if (!computeLimits().equals(used.settings()) || !zones.equals(used.zones())) {
        throw new ConflictException("the query nodes or their limits have changed");
      }
    }
    for (int id : environmentIds) {
      Environment limited = used.environments().get(id);
      if (limited != null) {
        Versioned<Environment> current =
            environments
                .getEntry(id)
                .filter(entry -> entry.value().resolveLimits().equals(limited.resolveLimits()))
                .orElseThrow(() ->
                    new ConflictException("the limits of environment " + id + " have changed"));
        checks.add(Tables.ENVIRONMENTS.check(Table.formatKey(id), current.version()));
      }
    }
    return checks;
  }

  CompletableFuture<?> publishLimits() {
    return published.getValue(nodeName).filter(configured::equals).isPresent()
        ? CompletableFuture.completedFuture(null)
        : metadata.updateEntry(TABLE, nodeName, _ -> configured);
  }

  ReplicaSettings computeLimits() {
    return collectPeerLimits().values().stream().reduce(configured, ReplicaSettings::relaxTo);
  }

  /**
   * Returns the zones of the query nodes whose space counts, by name: those known at the start, and
   * all that this process has seen registered. Only a restart tells whether a removed one has left
   * the topology.
   */
  Map<String, String> collectZones() {
    return new TreeMap<>(zones);
  }

  List<NodeCondition> listConditions() {
    Map<String, ReplicaSettings> lenient = collectPeerLimits();
    lenient.values().removeIf(limits -> configured.relaxTo(limits).equals(configured));
    return lenient.isEmpty()
        ? List.of()
        : List.of(
            new NodeCondition(
                NodeCondition.Kind.DEGRADED,
                "it applies the higher replica_max_bytes or replica_max_age_seconds of query nodes "
                    + lenient.keySet()));
  }

  private Map<String, ReplicaSettings> collectPeerLimits() {
    Map<String, ReplicaSettings> limitsByNode = new TreeMap<>();
    for (NodeInfo node : nodes.listValues()) {
      published.getValue(node.name()).ifPresent(limits -> limitsByNode.put(node.name(), limits));
    }
    limitsByNode.remove(nodeName);
    return limitsByNode;
  }
}
