package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.client.EntryRange;
import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.storage.EntrySource;
import dev.baton.common.CorruptDataException;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.TableCache;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads from a bookie's peers during one repair pass, and skips a peer once it was unreachable. */
final class PeerEntrySource implements EntrySource {
  private static final Logger LOG = LoggerFactory.getLogger(PeerEntrySource.class);
  private static final int BATCH_BYTES = 1 << 20;

  private final String self;
  private final TableCache<LedgerRecord> ledgers;
  private final BookieConnections peers;
  private final Set<String> failedPeers = new HashSet<>();
  private final Set<String> unreachablePeers = new HashSet<>();
  private List<StoredEntry> lastBatch = List.of();

  PeerEntrySource(String self, TableCache<LedgerRecord> ledgers, BookieConnections peers) {
    this.self = self;
    this.ledgers = ledgers;
    this.peers = peers;
  }

  @Override
  public Optional<StoredEntry> fetchEntry(long ledgerId, long offset) {
    for (StoredEntry entry : lastBatch) {
      if (entry.ledgerId() == ledgerId && entry.offset() == offset) {
        return Optional.of(entry);
      }
    }
    LedgerRecord ledger =
        ledgers
            .getValue(LedgerRecord.toKey(ledgerId))
            .orElseThrow(() -> new UnavailableException("ledger " + ledgerId + " has no metadata"));
    if (offset < ledger.trimOffset() || (ledger.isClosed() && offset >= ledger.end())) {
      return Optional.empty();
    }
    lastBatch = readBatch(ledger, offset, Long.MAX_VALUE);
    if (lastBatch.isEmpty()) {
      throw new UnavailableException(
          "none of %s returned offset %d of segment %s"
              .formatted(ledger.listPeers(self), offset, ledger.segment()));
    }
    return Optional.of(lastBatch.getFirst());
  }

  /** Returns consecutive entries, or none if no peer returns the one at {@code fromOffset}. */
  List<StoredEntry> readBatch(LedgerRecord ledger, long fromOffset, long endOffset) {
    EntryRange range = new EntryRange(ledger.ledgerId(), fromOffset, endOffset, BATCH_BYTES, false);
    // A peer that failed on its own damaged entry may have the only copy of this one.
    List<String> candidates =
        ledger.listPeers(self).stream().filter(peer -> !unreachablePeers.contains(peer)).toList();
    for (String peer : candidates) {
      try {
        List<StoredEntry> entries = Futures.awaitResult(peers.readEntries(peer, range));
        failedPeers.remove(peer);
        if (!entries.isEmpty()) {
          return entries;
        }
      } catch (UnavailableException | CorruptDataException e) {
        LOG.debug("Cannot read offset {} of segment {}", fromOffset, ledger.segment(), e);
        failedPeers.add(peer);
        if (e instanceof UnavailableException) {
          unreachablePeers.add(peer);
        }
      }
    }
    return List.of();
  }

  /** Returns whether each peer replied that it lacks the entry of the last, empty batch. */
  boolean haveAllPeersAnswered(LedgerRecord ledger) {
    return ledger.bookies().stream().noneMatch(failedPeers::contains);
  }
}
