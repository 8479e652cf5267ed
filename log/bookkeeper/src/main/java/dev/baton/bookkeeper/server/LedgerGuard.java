package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.LedgerTable;
import dev.baton.common.Futures;
import dev.baton.metadata.registry.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.bookkeeper.client.api.LedgerMetadata.State;

/**
 * Decides what a bookie may say about a ledger, given that a restart may have cost it a fence or an
 * entry. Thread-safe.
 *
 * <p><b>Admission.</b> A bookie process takes appends to a ledger only after its own linearizable
 * read has shown the ledger open. Recovery changes that state before it sends any fence, so every
 * fence of an admitted ledger reaches this process or a later one, and this one keeps it in memory.
 *
 * <p><b>Limbo.</b> Recovery ends a ledger at the first entry that two bookies deny having. A bookie
 * therefore denies no entry that it may have acknowledged before it started. At first that is any
 * entry of a ledger that was not closed then. {@link LimboResolver} finds an upper bound, and
 * {@link LedgerRepairer} ends the limbo once it has copied the entries below that bound.
 */
final class LedgerGuard {
  /** A ledger whose entries below {@code end} the bookie must not deny. */
  record Limbo(LedgerRecord ledger, long end) {
    boolean isBounded() {
      return end != Long.MAX_VALUE;
    }
  }

  private final LedgerTable table;
  private final ClusterSettings settings;
  private final Set<Long> systemLedgerIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, CompletableFuture<Boolean>> admissions = new ConcurrentHashMap<>();
  private final Map<Long, Limbo> limbo = new ConcurrentHashMap<>();

  /** Blocks for a linearizable read of all ledgers. */
  LedgerGuard(LedgerTable table, String bookie, ClusterSettings settings) {
    this.settings = settings;
    this.table = table;
    for (LedgerRecord ledger : Futures.awaitResult(table.listLedgers())) {
      if (ledger.bookies().contains(bookie) && !ledger.isClosed()) {
        limbo.put(ledger.ledgerId(), new Limbo(ledger, Long.MAX_VALUE));
        admissions.put(
            ledger.ledgerId(), CompletableFuture.completedFuture(decideAdmission(ledger)));
      }
    }
  }

  /** Completes with whether the ledger takes appends. Only the first call reads the metadata. */
  CompletableFuture<Boolean> admitLedger(long ledgerId) {
    CompletableFuture<Boolean> known = admissions.get(ledgerId);
    if (known != null && !known.isCompletedExceptionally()) {
      return known;
    }
    // The read begins inside the map's update, so it cannot be older than a fence that it replaces.
    return admissions.compute(
        ledgerId,
        (_, admission) ->
            admission != null && !admission.isCompletedExceptionally()
                ? admission
                : table
                    .readLedger(ledgerId)
                    .thenApply(ledger -> ledger.map(this::decideAdmission).orElse(false)));
  }

  boolean isAdmitted(long ledgerId) {
    CompletableFuture<Boolean> admission = admissions.get(ledgerId);
    return admission != null && admission.state() == Future.State.SUCCESS && admission.resultNow();
  }

  /** Returns whether an admitted ledger stores a segment of the system partition. */
  boolean isSystemLedger(long ledgerId) {
    return systemLedgerIds.contains(ledgerId);
  }

  void fenceLedger(long ledgerId) {
    admissions.put(ledgerId, CompletableFuture.completedFuture(false));
  }

  /** Returns the ledgers that it has state for, among them all that are in limbo. */
  Set<Long> listLedgerIds() {
    return Set.copyOf(admissions.keySet());
  }

  /** Drops the state of a ledger whose metadata is deleted, so that no later read can admit it. */
  void deleteLedger(long ledgerId) {
    admissions.remove(ledgerId);
    systemLedgerIds.remove(ledgerId);
    limbo.remove(ledgerId);
  }

  boolean isInLimbo(long ledgerId, long entryId) {
    Limbo state = limbo.get(ledgerId);
    return state != null && entryId < state.end();
  }

  boolean hasLimbo(long ledgerId) {
    return limbo.containsKey(ledgerId);
  }

  List<Limbo> listLimbo() {
    return List.copyOf(limbo.values());
  }

  Optional<Limbo> findBoundedLimbo(long ledgerId) {
    return Optional.ofNullable(limbo.get(ledgerId)).filter(Limbo::isBounded);
  }

  void boundLimbo(long ledgerId, long end) {
    limbo.computeIfPresent(ledgerId, (_, state) -> new Limbo(state.ledger(), end));
  }

  void clearLimbo(long ledgerId) {
    limbo.remove(ledgerId);
  }

  private boolean decideAdmission(LedgerRecord ledger) {
    if (settings.isSystemPartition(ledger.segment().partition())) {
      systemLedgerIds.add(ledger.ledgerId());
    }
    return ledger.state() == State.OPEN;
  }
}
