package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.DeletedLedgers;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.LedgerTable;
import dev.baton.bookkeeper.storage.EntryStore;
import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.common.Futures;
import dev.baton.common.JsonFile;
import dev.baton.common.StoredFormat;
import dev.baton.common.Versioned;
import dev.baton.log.route.Route;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards what the metadata records as trimmed or deleted, and quarantines a ledger that it does
 * not mention: that one stays stored and readable. One thread runs it.
 */
final class LedgerCollector {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerCollector.class);

  /** The caches may lag a creation or a deletion. */
  private static final int PASSES_BEFORE_REPORT = 3;

  private final ClusterAccess cluster;
  private final FeatureGate features;
  private final LedgerTable table;
  private final TableCache<LedgerRecord> ledgers;
  private final TableCache<DeletedLedgers> tombstones;
  private final EntryStore storage;
  private final LedgerGuard guard;
  private final DiskIntegrity disk;
  private final Map<Long, Integer> unknownPassCounts = new HashMap<>();

  /** Keeps each tombstone for as long as a journal file has entries of its ledger. */
  private final JsonFile<DeletedLedgers> tombstoneFile;

  private Set<Long> knownDeletedIds;
  private boolean hasTombstoneFile;
  private volatile List<Long> quarantinedIds = List.of();

  LedgerCollector(
      ClusterAccess cluster,
      String logCluster,
      EntryStore storage,
      LedgerGuard guard,
      DiskIntegrity disk) {
    this.cluster = cluster;
    this.storage = storage;
    this.guard = guard;
    this.disk = disk;
    features = cluster.watchFeatures();
    table = new LedgerTable(cluster.metadata(), logCluster);
    ledgers = cluster.awaitTable(LedgerRecord.getTable(logCluster));
    tombstones = cluster.awaitTable(DeletedLedgers.getTable(logCluster));
    tombstoneFile =
        new JsonFile<>(
            disk.getDirectory().resolve("deleted-ledgers"),
            new StoredFormat("BDEL", 1),
            DeletedLedgers.class);
    knownDeletedIds =
        Set.copyOf(tombstoneFile.readValue().map(DeletedLedgers::ledgerIds).orElse(List.of()));
    hasTombstoneFile = Files.exists(tombstoneFile.path());
  }

  /** Makes one pass. Blocks. */
  void collectGarbage() {
    boolean areDeletionsRecorded = features.isEnabled(Feature.RECORDED_DELETION);
    Set<Long> localIds = new HashSet<>(storage.listLedgerIdsOnDisk());
    localIds.addAll(storage.listLedgerIds());
    localIds.addAll(guard.listLedgerIds());
    Set<Long> deletedIds = new HashSet<>(knownDeletedIds);
    tombstones.listValues().forEach(entry -> deletedIds.addAll(entry.ledgerIds()));
    deletedIds.retainAll(localIds);
    localIds.removeAll(deletedIds);

    // The first tombstone file ends the inference, so that pass must not rely on the cache.
    if (!hasTombstoneFile
        && !disk.isMetadataRestored()
        && localIds.stream().anyMatch(id -> areDeletionsRecorded || !isListed(id))) {
      deletedIds.addAll(inferDeletions(localIds));
      localIds.removeAll(deletedIds);
    }
    for (long ledgerId : deletedIds) {
      guard.deleteLedger(ledgerId);
      storage.deleteLedger(ledgerId);
    }
    for (long ledgerId : localIds) {
      ledgers
          .getValue(LedgerRecord.toKey(ledgerId))
          .ifPresent(ledger -> storage.trimLedger(ledgerId, ledger.trimOffset()));
    }
    updateQuarantine(localIds);
    if (areDeletionsRecorded && !(hasTombstoneFile && deletedIds.equals(knownDeletedIds))) {
      tombstoneFile.writeValue(new DeletedLedgers(List.copyOf(deletedIds)));
      hasTombstoneFile = true;
    }
    knownDeletedIds = deletedIds;
  }

  List<Long> listQuarantinedIds() {
    return quarantinedIds;
  }

  /**
   * Feature level 1 has no tombstones. There a ledger counts as deleted if it has no record, the
   * routes of all partitions retain only other segments, and the metadata has this disk's latest
   * count, so that it is not older than the ledger.
   */
  private Set<Long> inferDeletions(Set<Long> localIds) {
    Set<Long> absentIds = new HashSet<>(localIds);
    Futures.awaitResult(table.listLedgers()).forEach(ledger -> absentIds.remove(ledger.ledgerId()));
    if (absentIds.isEmpty()) {
      return absentIds;
    }
    Collection<Versioned<Route>> routes =
        Futures.awaitResult(cluster.metadata().readTable(Tables.ROUTES)).values();
    if (routes.size() < cluster.awaitSettings().totalPartitionCount()) {
      return Set.of();
    }
    routes.stream()
        .flatMap(route -> route.value().segments().stream())
        .forEach(segment -> absentIds.remove(LedgerRecord.toLedgerId(segment.id())));
    disk.advanceCount();
    return absentIds;
  }

  private void updateQuarantine(Set<Long> localIds) {
    List<Long> unknownIds =
        localIds.stream()
            .filter(id -> !isListed(id) && storage.getLastOffset(id) >= 0)
            .sorted()
            .toList();
    unknownPassCounts.keySet().retainAll(Set.copyOf(unknownIds));
    unknownIds.forEach(id -> unknownPassCounts.merge(id, 1, Integer::sum));
    List<Long> reportedIds =
        unknownIds.stream()
            .filter(id -> unknownPassCounts.getOrDefault(id, 0) >= PASSES_BEFORE_REPORT)
            .toList();
    if (!reportedIds.isEmpty() && !reportedIds.equals(quarantinedIds)) {
      LOG.warn("Keeping ledgers that the metadata neither lists nor has deleted: {}", reportedIds);
    }
    quarantinedIds = reportedIds;
  }

  private boolean isListed(long ledgerId) {
    return ledgers.getValue(LedgerRecord.toKey(ledgerId)).isPresent();
  }
}
