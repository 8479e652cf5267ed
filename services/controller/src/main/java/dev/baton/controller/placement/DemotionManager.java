package dev.baton.controller.placement;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.Demotion;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@link Tables#DEMOTIONS} in line with the outliers. One thread calls it, and blocks. */
final class DemotionManager {
  private static final Logger LOG = LoggerFactory.getLogger(DemotionManager.class);

  private final MetadataStore metadata;
  private final Map<Role, OutlierDetector> detectors = new EnumMap<>(Role.class);

  DemotionManager(MetadataStore metadata) {
    this.metadata = metadata;
    List.of(Role.INGEST, Role.QUERY, Role.JOB)
        .forEach(role -> detectors.put(role, new OutlierDetector()));
  }

  /** Commits the changes, and returns the demotions by node name. */
  Map<String, Demotion> updateDemotions(ClusterSnapshot snapshot, long nowMs) {
    Map<String, Demotion> chosen = new TreeMap<>();
    // Only ingest nodes measure their links, which the other roles share.
    boolean isAnyLinkFull =
        snapshot.listNodes(Role.INGEST).stream()
            .anyMatch(node -> node.isRunning() && OutlierDetector.isLinkFull(node));
    detectors.forEach((role, detector) ->
        detector
            .chooseDemotions(
                snapshot.listNodes(role).stream()
                    .filter(node -> !snapshot.drainedNames().contains(node.name()))
                    .toList(),
                snapshot.writers(),
                snapshot.demotions().keySet(),
                role != Role.INGEST && isAnyLinkFull,
                nowMs)
            .forEach(demotion -> chosen.put(demotion.node(), demotion)));
    List<Change> changes = new ArrayList<>();
    chosen.forEach((name, demotion) -> {
      if (!snapshot.demotions().containsKey(name)) {
        LOG.warn("Demoting {}: {}", name, demotion.reason());
        changes.add(Tables.DEMOTIONS.put(name, demotion, Versioned.ABSENT));
      }
    });
    snapshot
        .demotions()
        .forEach((name, entry) -> {
          if (!chosen.containsKey(name)) {
            LOG.info("Ending the demotion of {}", name);
            changes.add(Tables.DEMOTIONS.delete(name, entry.version()));
          }
        });
    if (!changes.isEmpty()) {
      Futures.awaitResult(metadata.commit(changes));
    }
    return chosen;
  }
}
