package dev.baton.controller.upgrade;

import static dev.baton.common.FeatureGate.SUPPORTED_LEVEL;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.SupportedLevel;
import dev.baton.metadata.registry.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the feature level once every node and consumer supports it. Blocking and thread-safe. */
public final class Upgrade {
  private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

  /** A running consumer's report follows each write of its entry within this time. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(300);

  private final MetadataStore metadata;

  public Upgrade(MetadataStore metadata) {
    this.metadata = metadata;
  }

  public UpgradeStatus readStatus() {
    return computeStatus(readSettings().value(), readActiveNodes());
  }

  /** Raises the level unless the returned status names something that blocks it. Idempotent. */
  public UpgradeStatus raiseLevel() {
    Versioned<ClusterSettings> settings = readSettings();
    Map<String, Versioned<NodeInfo>> nodes = readActiveNodes();
    UpgradeStatus status = computeStatus(settings.value(), nodes);
    if (status.featureLevel() >= SUPPORTED_LEVEL || !status.blockedBy().isEmpty()) {
      return status;
    }
    List<Change> changes = new ArrayList<>();
    changes.add(
        Tables.SETTINGS.put(
            Tables.SINGLETON_KEY,
            settings.value().withFinalization(System.currentTimeMillis()),
            settings.version()));
    nodes.forEach((name, entry) -> changes.add(Tables.NODES.check(name, entry.version())));
    Futures.awaitResult(metadata.commit(changes));
    LOG.info("Raised the feature level to {}", SUPPORTED_LEVEL);
    return new UpgradeStatus(SUPPORTED_LEVEL, SUPPORTED_LEVEL, List.of());
  }

  private UpgradeStatus computeStatus(
      ClusterSettings settings, Map<String, Versioned<NodeInfo>> nodes) {
    List<String> blockedBy = new ArrayList<>();
    if (settings.resolveFeatureLevel() < SUPPORTED_LEVEL) {
      blockedBy.addAll(listOutdatedKeys(nodes));
      List<String> consumers = listOutdatedKeys(readUserConsumers());
      if (!consumers.isEmpty()) {
        LockSupport.parkNanos(REPORT_DELAY.toNanos());
        listOutdatedKeys(readUserConsumers()).stream()
            .filter(consumers::contains)
            .forEach(blockedBy::add);
      }
    }
    return new UpgradeStatus(settings.resolveFeatureLevel(), SUPPORTED_LEVEL, blockedBy);
  }

  private <T> List<String> listOutdatedKeys(Map<String, Versioned<T>> entries) {
    Map<String, Versioned<SupportedLevel>> reports = readTable(SupportedLevel.TABLE);
    return entries.entrySet().stream()
        .filter(entry -> {
          Versioned<SupportedLevel> report = reports.get(entry.getKey());
          return report == null
              || report.value().entryVersion() != entry.getValue().version()
              || report.value().level() < SUPPORTED_LEVEL;
        })
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Omits the servers of retired log clusters, which nobody will upgrade. */
  private Map<String, Versioned<NodeInfo>> readActiveNodes() {
    Map<String, Versioned<NodeInfo>> nodes = readTable(Tables.NODES);
    for (Versioned<LogCluster> logCluster : readTable(Tables.LOG_CLUSTERS).values()) {
      if (logCluster.value().retired()) {
        nodes
            .values()
            .removeIf(node -> logCluster.value().name().equals(node.value().logCluster()));
      }
    }
    return nodes;
  }

  private Map<String, Versioned<ConsumerProgress>> readUserConsumers() {
    Map<String, Versioned<ConsumerProgress>> consumers = readTable(Tables.CONSUMERS);
    consumers.values().removeIf(entry -> entry.value().kind() != ConsumerProgress.Kind.USER);
    return consumers;
  }

  private Versioned<ClusterSettings> readSettings() {
    return Futures.awaitResult(metadata.readEntry(Tables.SETTINGS, Tables.SINGLETON_KEY))
        .orElseThrow();
  }

  private <T> SortedMap<String, Versioned<T>> readTable(Table<T> table) {
    return new TreeMap<>(Futures.awaitResult(metadata.readTable(table)));
  }
}
