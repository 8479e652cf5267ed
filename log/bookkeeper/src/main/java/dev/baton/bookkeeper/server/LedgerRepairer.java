package dev.baton.bookkeeper.server;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.LedgerTable;
import dev.baton.bookkeeper.storage.EntryStore;
import dev.baton.common.Futures;
import dev.baton.common.TransferPacer;
import dev.baton.metadata.TableCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Restores the third copy: finds the retained entries that this bookie lacks, because it was down,
 * slow or wiped, and copies them from its peers. Open ledgers keep their writers. One thread runs
 * it.
 */
final class LedgerRepairer {
  private static final int MAX_BATCH_ENTRY_COUNT = 1_024;
  private static final int MAX_BYTES_PER_SECOND = 64 << 20;

  /** A pass that copies more is catching up, as after a pause, and the bookie is not ready. */
  private static final int MAX_ROUTINE_COPY_BYTES = MAX_BYTES_PER_SECOND / 2;

  private final String self;
  private final TableCache<LedgerRecord> ledgers;
  private final LedgerTable table;
  private final GuardedBookie bookie;
  private final EntryStore storage;
  private final LedgerGuard guard;
  private final DiskIntegrity disk;
  private final BookieConnections peers;
  private final TransferPacer pacer;
  private final RateLimiter bandwidth = RateLimiter.create(MAX_BYTES_PER_SECOND);

  /** By ledger: below this offset, every entry that any bookie has is stored here. */
  private final Map<Long, Long> verifiedEnds = new HashMap<>();

  /** By ledger: the lowest offset below its verified end that no bookie had. */
  private final Map<Long, Long> absentOffsets = new HashMap<>();

  /** The ledgers that the previous pass could not complete. */
  private Set<Long> failedLedgerIds = Set.of();

  /** The journal syncs in order, so this covers all earlier copies. */
  private CompletableFuture<Void> lastCopy = CompletableFuture.completedFuture(null);

  /** Counts the current pass. */
  private long copiedBytes;

  private volatile int incompleteLedgerCount;
  private volatile boolean isComplete;
  private volatile List<BookieStatus.LostEntry> lostEntries = List.of();

  LedgerRepairer(
      String self,
      TableCache<LedgerRecord> ledgers,
      LedgerTable table,
      GuardedBookie bookie,
      EntryStore storage,
      LedgerGuard guard,
      DiskIntegrity disk,
      BookieConnections peers,
      TransferPacer pacer) {
    this.self = self;
    this.ledgers = ledgers;
    this.table = table;
    this.bookie = bookie;
    this.storage = storage;
    this.guard = guard;
    this.disk = disk;
    this.peers = peers;
    this.pacer = pacer;
  }

  /** Makes one pass over the ledgers that name this bookie. Blocks. */
  void repairLedgers() {
    List<LedgerRecord> assigned =
        ledgers.listValues().stream().filter(ledger -> ledger.bookies().contains(self)).toList();
    Set<Long> assignedIds =
        assigned.stream().map(LedgerRecord::ledgerId).collect(Collectors.toSet());
    verifiedEnds.keySet().retainAll(assignedIds);
    absentOffsets.keySet().retainAll(assignedIds);
    PeerEntrySource source = new PeerEntrySource(self, ledgers, peers);
    lostEntries = recheckAbsentEntries(assigned, source);
    List<LedgerRecord> incomplete =
        assigned.stream().filter(ledger -> !verifyLedger(ledger, getTargetEnd(ledger))).toList();
    // The limbo of a closed ledger ends before its copy, and must not leave the bookie ready.
    if (incomplete.stream().anyMatch(ledger -> guard.hasLimbo(ledger.ledgerId()))) {
      isComplete = false;
    }
    copiedBytes = 0;
    endLimbo(assigned);
    int remainingCount = incomplete.size();
    incompleteLedgerCount = remainingCount;
    Set<Long> failedIds = new HashSet<>();
    for (LedgerRecord ledger : incomplete) {
      if (repairLedger(ledger.ledgerId(), getTargetEnd(ledger), source)) {
        incompleteLedgerCount = --remainingCount;
        continue;
      }
      failedIds.add(ledger.ledgerId());
      // An intact disk has all that it acknowledged, so a failing peer must not keep it in limbo.
      if (disk.isIntact() && failedLedgerIds.contains(ledger.ledgerId())) {
        guard.clearLimbo(ledger.ledgerId());
      }
    }
    failedLedgerIds = failedIds;
    endLimbo(incomplete);
    isComplete = failedIds.isEmpty() && assigned.stream().noneMatch(this::lacksConfirmedEntry);
  }

  int getIncompleteLedgerCount() {
    return incompleteLedgerCount;
  }

  /** Returns whether the last pass left no known entry uncopied. */
  boolean isComplete() {
    return isComplete;
  }

  List<BookieStatus.LostEntry> listLostEntries() {
    return lostEntries;
  }

  private boolean lacksConfirmedEntry(LedgerRecord ledger) {
    return ledger.isClosed()
        && absentOffsets.getOrDefault(ledger.ledgerId(), Long.MAX_VALUE) < ledger.end();
  }

  /**
   * Names the entries that are lost and not abandoned, and makes the pass verify the other ledgers
   * again.
   */
  private List<BookieStatus.LostEntry> recheckAbsentEntries(
      List<LedgerRecord> assigned, PeerEntrySource source) {
    List<BookieStatus.LostEntry> entries = new ArrayList<>();
    for (LedgerRecord ledger : assigned.stream().filter(this::lacksConfirmedEntry).toList()) {
      long offset = requireNonNull(absentOffsets.get(ledger.ledgerId()));
      Optional<Long> abandonedEnd =
          table
              .findAbandonedEnd(ledger.segment(), offset)
              .exceptionally(_ -> Optional.empty())
              .join();
      if (abandonedEnd.isEmpty()
          && offset >= ledger.trimOffset()
          && !storage.containsEntry(ledger.ledgerId(), offset)
          && source.readBatch(ledger, offset, offset + 1).isEmpty()) {
        entries.add(new BookieStatus.LostEntry(ledger.segment(), offset));
      } else {
        absentOffsets.remove(ledger.ledgerId());
        verifiedEnds.put(ledger.ledgerId(), abandonedEnd.orElse(offset));
      }
    }
    return entries;
  }

  private long getTargetEnd(LedgerRecord ledger) {
    long limboEnd =
        guard.findBoundedLimbo(ledger.ledgerId()).map(LedgerGuard.Limbo::end).orElse(0L);
    return ledger.isClosed()
        ? ledger.end()
        : Math.max(limboEnd, storage.getConfirmedEnd(ledger.ledgerId()));
  }

  /**
   * Advances the ledger's verified end over stored entries, and returns whether it reached {@code
   * targetEnd}.
   */
  private boolean verifyLedger(LedgerRecord ledger, long targetEnd) {
    long ledgerId = ledger.ledgerId();
    long verifiedEnd =
        skipEntries(
            ledgerId,
            Math.max(ledger.trimOffset(), verifiedEnds.getOrDefault(ledgerId, 0L)),
            targetEnd,
            true);
    verifiedEnds.put(ledgerId, verifiedEnd);

    return verifiedEnd >= targetEnd;
  }

  /** Ends the limbo of the {@code candidates} that are closed, or verified up to their bound. */
  private void endLimbo(List<LedgerRecord> candidates) {
    Futures.awaitResult(lastCopy);
    for (LedgerRecord ledger : candidates) {
      long verifiedEnd = verifiedEnds.getOrDefault(ledger.ledgerId(), 0L);
      if (ledger.isClosed()
          || guard
              .findBoundedLimbo(ledger.ledgerId())
              .filter(limbo -> limbo.end() <= verifiedEnd)
              .isPresent()) {
        guard.clearLimbo(ledger.ledgerId());
      }
    }
  }

  /** Looks the ledger up for each batch, because it may be trimmed or deleted meanwhile. */
  private boolean repairLedger(long ledgerId, long targetEnd, PeerEntrySource source) {
    while (true) {
      LedgerRecord ledger = ledgers.getValue(LedgerRecord.toKey(ledgerId)).orElse(null);
      if (ledger == null || verifyLedger(ledger, targetEnd)) {
        return true;
      }
      if (!bookie.isWritable()
          || lastCopy.isCompletedExceptionally()
          || !copyBatch(ledger, requireNonNull(verifiedEnds.get(ledgerId)), targetEnd, source)) {
        return false;
      }
    }
  }

  /** Returns false if no running peer has the entry at {@code missingOffset}, and it may exist. */
  private boolean copyBatch(
      LedgerRecord ledger, long missingOffset, long targetEnd, PeerEntrySource source) {
    long gapEnd =
        skipEntries(
            ledger.ledgerId(),
            missingOffset,
            Math.min(targetEnd, missingOffset + MAX_BATCH_ENTRY_COUNT),
            false);
    List<StoredEntry> entries =
        pacer.runTransfer(() -> source.readBatch(ledger, missingOffset, gapEnd));
    if (!entries.isEmpty()) {
      entries.forEach(entry -> lastCopy = bookie.restoreEntry(entry));
      int byteCount =
          entries.stream().mapToInt(entry -> entry.header().length + entry.payload().length).sum();
      copiedBytes += byteCount;
      if (copiedBytes > MAX_ROUTINE_COPY_BYTES) {
        isComplete = false;
      }
      bandwidth.acquire(byteCount);
      return true;
    }
    if (!source.haveAllPeersAnswered(ledger) || !isAbsenceProven(ledger)) {
      return false;
    }
    absentOffsets.putIfAbsent(ledger.ledgerId(), missingOffset);
    // No bookie has the entry: it was trimmed or lost, or is a gap among unconfirmed appends.
    verifiedEnds.put(ledger.ledgerId(), missingOffset + 1);
    return true;
  }

  private boolean isAbsenceProven(LedgerRecord ledger) {
    // A peer's disk may have been lost since the limbo was bounded.
    return ledger.isClosed()
        || !disk.isStale()
        || disk.canProveEntryAbsent(
            ledger.selectPeers(self, Futures.awaitResult(peers.readStatuses())));
  }

  private long skipEntries(long ledgerId, long fromOffset, long endOffset, boolean areStored) {
    long offset = fromOffset;
    while (offset < endOffset && storage.containsEntry(ledgerId, offset) == areStored) {
      offset++;
    }
    return offset;
  }
}
