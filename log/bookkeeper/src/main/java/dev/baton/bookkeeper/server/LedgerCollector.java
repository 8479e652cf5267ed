package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.LedgerTable;
import dev.baton.bookkeeper.storage.EntryStore;
import dev.baton.common.Futures;
import dev.baton.metadata.TableCache;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Deletes the trimmed entries and the deleted ledgers from a bookie's storage. */
final class LedgerCollector {
  private final LedgerTable table;
  private final TableCache<LedgerRecord> cache;
  private final EntryStore storage;
  private final LedgerGuard guard;

  LedgerCollector(
      LedgerTable table, TableCache<LedgerRecord> cache, EntryStore storage, LedgerGuard guard) {
    this.table = table;
    this.cache = cache;
    this.storage = storage;
    this.guard = guard;
  }

  /** Makes one pass. Blocks. */
  void collectGarbage() {
    Set<Long> ledgerIds = new HashSet<>(storage.listLedgerIds());
    ledgerIds.addAll(guard.listLedgerIds());
    for (long ledgerId : ledgerIds) {
      if (!Thread.currentThread().isInterrupted()) {
        collectLedger(ledgerId);
      }
    }
  }

  private void collectLedger(long ledgerId) {
    // The cache may not have seen a new ledger yet, so only a linearizable read proves a deletion.
    Optional<LedgerRecord> ledger =
        cache
            .getValue(LedgerRecord.toKey(ledgerId))
            .or(() -> Futures.awaitResult(table.readLedger(ledgerId)));
    if (ledger.isPresent()) {
      storage.trimLedger(ledgerId, ledger.get().trimOffset());
    } else {
      guard.deleteLedger(ledgerId);
      storage.deleteLedger(ledgerId);
    }
  }
}
