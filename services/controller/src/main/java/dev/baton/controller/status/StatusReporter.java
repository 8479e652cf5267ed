package dev.baton.controller.status;

import dev.baton.common.ThreadEventLoop;
import dev.baton.common.Versioned;
import dev.baton.controller.audit.AuditArchive;
import dev.baton.controller.cluster.ClusterObserver;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.LogClusterMonitor;
import dev.baton.controller.switching.SwitchHistory;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Builds the current {@link ClusterStatus} from caches alone. Thread-safe. */
public final class StatusReporter {
  private static final long INACTIVITY_TIMEOUT_MS = 60_000;

  private final ClusterObserver observer;
  private final Supplier<Versioned<SwitchHistory>> history;
  private final LogClusterMonitor logClusters;
  private final TableCache<AuditArchive> archives;
  private final StoredRules rules;
  private final Map<String, Long> commitTimesMs = new ConcurrentHashMap<>();

  /** Blocks until the caches have loaded. */
  public StatusReporter(
      ClusterAccess cluster,
      ClusterObserver observer,
      Supplier<Versioned<SwitchHistory>> history,
      LogClusterMonitor logClusters) {
    this.logClusters = logClusters;
    this.observer = observer;
    this.history = history;
    this.archives = cluster.awaitTable(AuditArchive.TABLE);
    this.rules = new StoredRules(cluster.metadata());
    TableCache<ConsumerProgress> consumers = cluster.awaitTable(Tables.CONSUMERS);
    consumers.addListener(key ->
        commitTimesMs.compute(
            key,
            (_, _) ->
                consumers.getEntry(key).isPresent() ? ThreadEventLoop.readMonotonicMs() : null));
  }

  public ClusterStatus getStatus(List<ClusterStatus.EnvironmentRate> busiestEnvironments) {
    ClusterSnapshot snapshot = observer.takeSnapshot();
    return ClusterStatus.of(
        busiestEnvironments,
        snapshot,
        partition -> observer.isMoving(partition, snapshot),
        history.get().value(),
        archives.listValues(),
        this::isInactive,
        logClusters::measureOutageMs,
        rules::countRules);
  }

  /** Users' consumers are not polled, so only their commits show that they run. */
  private boolean isInactive(String consumerKey) {
    long nowMs = ThreadEventLoop.readMonotonicMs();
    return nowMs - commitTimesMs.getOrDefault(consumerKey, nowMs) > INACTIVITY_TIMEOUT_MS;
  }
}
