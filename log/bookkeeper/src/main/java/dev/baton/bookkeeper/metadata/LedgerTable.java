package dev.baton.bookkeeper.metadata;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.bookkeeper.client.api.LedgerMetadata.State;
import org.apache.bookkeeper.common.concurrent.FutureUtils;

/** Linearizable operations on the {@link LedgerRecord}s of one log cluster. Thread-safe. */
public final class LedgerTable {
  private final MetadataStore store;
  private final Table<LedgerRecord> table;

  public LedgerTable(MetadataStore store, String logCluster) {
    this.store = store;
    this.table = LedgerRecord.getTable(logCluster);
  }

  public CompletableFuture<Optional<LedgerRecord>> readLedger(long ledgerId) {
    return store
        .readEntry(table, LedgerRecord.toKey(ledgerId))
        .thenApply(entry -> entry.map(Versioned::value));
  }

  public CompletableFuture<List<LedgerRecord>> listLedgers() {
    return store
        .readTable(table)
        .thenApply(entries -> entries.values().stream().map(Versioned::value).toList());
  }

  /**
   * Raises the trim offset. It refuses during a recovery, which relies on the offset that it has
   * read.
   */
  public CompletableFuture<Void> trimLedger(long ledgerId, long offset) {
    return changeLedger(
        ledgerId,
        (key, entry) -> {
          LedgerRecord ledger = entry.value();
          if (ledger.state() == State.IN_RECOVERY) {
            throw new UnavailableException("segment " + ledger.segment() + " is being fenced");
          }
          return offset > ledger.trimOffset()
              ? List.of(table.put(key, ledger.withTrimOffset(offset), entry.version()))
              : List.of();
        });
  }

  public CompletableFuture<Void> deleteLedger(long ledgerId) {
    return changeLedger(ledgerId, (key, entry) -> List.of(table.delete(key, entry.version())));
  }

  /**
   * Commits the changes that {@code planner} returns, and repeats after a conflict. Ignores an
   * absent ledger.
   */
  private CompletableFuture<Void> changeLedger(
      long ledgerId, BiFunction<String, Versioned<LedgerRecord>, List<Change>> planner) {
    String key = LedgerRecord.toKey(ledgerId);
    return store
        .readEntry(table, key)
        .thenApply(entry -> entry.map(ledger -> planner.apply(key, ledger)).orElse(List.of()))
        .thenCompose(changes ->
            changes.isEmpty() ? FutureUtils.Void() : store.commit(changes).thenAccept(_ -> {}))
        .exceptionallyCompose(failure ->
            Futures.unwrapCause(failure) instanceof ConflictException
                ? changeLedger(ledgerId, planner)
                : CompletableFuture.failedFuture(failure));
  }
}
