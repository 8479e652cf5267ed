package dev.baton.bookkeeper.server;

import com.google.common.base.Suppliers;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.storage.EntryStore;
import dev.baton.log.segment.SegmentId;
import dev.baton.metadata.TableCache;
import dev.baton.node.NodeCondition;
import dev.baton.node.NodeCondition.Kind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Describes a running bookie's faults for the cluster's status. Thread-safe and non-blocking. */
record BookieConditions(
    Supplier<List<SegmentId>> segmentsWithTwoCopies,
    DiskIntegrity disk,
    EntryStore storage,
    LedgerRepairer repairer,
    LedgerCollector collector) {
  private static final long CACHE_MS = 2_000;

  /** Returns a cached list, because each poll of the status would otherwise visit all ledgers. */
  static Supplier<List<SegmentId>> watchSegmentsWithTwoCopies(
      String self, TableCache<LedgerRecord> ledgers, BookieMembership membership) {
    return Suppliers.memoizeWithExpiration(
        () ->
            ledgers.listValues().stream()
                .filter(ledger -> ledger.bookies().contains(self))
                .filter(ledger -> !ledger.bookies().stream().allMatch(membership::isListed))
                .map(LedgerRecord::segment)
                .toList(),
        CACHE_MS,
        TimeUnit.MILLISECONDS);
  }

  List<NodeCondition> listConditions() {
    List<String> damage =
        Stream.concat(storage.listDamage().stream(), disk.findLoss().stream()).distinct().toList();
    return Stream.of(
            summarizeItems(Kind.DAMAGE, "the journal is damaged: ", damage),
            summarizeItems(
                Kind.DAMAGE,
                "no log server has ",
                repairer.listLostEntries().stream().map(Object::toString).toList()),
            findRepair(),
            summarizeItems(
                Kind.MISSING_COPY,
                "until it is trimmed, a removed log server leaves two copies of segment ",
                segmentsWithTwoCopies.get()),
            summarizeItems(
                Kind.QUARANTINE,
                "the metadata neither lists nor has deleted the stored ledger ",
                collector.listQuarantinedIds()))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Omits the few entries that a bookie misses under load and copies within one pass. */
  private Optional<NodeCondition> findRepair() {
    if (disk.isIntact() && repairer.isComplete()) {
      return Optional.empty();
    }
    return Optional.of(
        new NodeCondition(
            Kind.REPAIR,
            disk.isIntact()
                ? "copying %d segments from its peers"
                    .formatted(repairer.getIncompleteLedgerCount())
                : "the disk is new, old or damaged, so each open segment needs both other servers"));
  }

  private static Optional<NodeCondition> summarizeItems(Kind kind, String prefix, List<?> items) {
    String suffix = items.size() > 1 ? " (and %d more)".formatted(items.size() - 1) : "";
    return items.stream()
        .findFirst()
        .map(first -> new NodeCondition(kind, prefix + first + suffix));
  }
}
