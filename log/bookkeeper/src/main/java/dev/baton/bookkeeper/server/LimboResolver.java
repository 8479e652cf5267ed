package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.Futures;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.common.concurrent.FutureUtils;

/**
 * Bounds the entries that a bookie may have acknowledged before it started (see {@link
 * LedgerGuard}).
 *
 * <p>The bound is the higher of its peers' ends. {@link DiskIntegrity} decides which answers it
 * needs.
 */
final class LimboResolver {
  private final String self;
  private final LedgerGuard guard;
  private final DiskIntegrity disk;
  private final BookieConnections peers;

  LimboResolver(String self, LedgerGuard guard, DiskIntegrity disk, BookieConnections peers) {
    this.self = self;
    this.guard = guard;
    this.disk = disk;
    this.peers = peers;
  }

  /** Makes one attempt at each ledger that has no bound yet. Blocks. */
  void resolveBounds() {
    List<LedgerRecord> unbounded =
        guard.listLimbo().stream()
            .filter(limbo -> !limbo.isBounded())
            .map(LedgerGuard.Limbo::ledger)
            .toList();
    // An append that the previous process acknowledged can reach a peer, and be confirmed, until
    // its
    // timeout.
    boolean appendsMayBeInFlight =
        ManagementFactory.getRuntimeMXBean().getUptime() <= BookieConnections.APPEND_TIMEOUT_MS;
    if (unbounded.isEmpty() || (!disk.isIntact() && appendsMayBeInFlight)) {
      return;
    }
    Map<String, BookieStatus> statuses = Futures.awaitResult(peers.readStatuses());
    Futures.awaitResult(
        Futures.collectAll(
            unbounded.stream().map(ledger -> resolveBound(ledger, statuses)).toList()));
  }

  private CompletableFuture<Void> resolveBound(
      LedgerRecord ledger, Map<String, BookieStatus> statuses) {
    List<BookieStatus> running = ledger.selectPeers(self, statuses);
    if (!disk.canProveEntryAbsent(running)) {
      return FutureUtils.Void();
    }
    return Futures.collectAll(
            running.stream()
                .map(peer ->
                    peers
                        .readLastEntry(peer.name(), ledger.ledgerId())
                        .thenApply(entry -> entry.map(last -> last.offset() + 1).orElse(0L)))
                .toList())
        .thenAccept(
            ends -> guard.boundLimbo(ledger.ledgerId(), ends.stream().reduce(0L, Math::max)));
  }
}
