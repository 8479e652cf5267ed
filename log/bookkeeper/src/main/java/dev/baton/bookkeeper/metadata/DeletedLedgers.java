package dev.baton.bookkeeper.metadata;

import dev.baton.log.segment.SegmentId;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.stream.Stream;

/** The tombstones of one partition's most recently deleted ledgers, oldest first. */
public record DeletedLedgers(List<Long> ledgerIds) {
  static final DeletedLedgers EMPTY = new DeletedLedgers(List.of());

  /** A bookie that misses more deletions of one partition must infer the older ones. */
  private static final int MAX_LEDGER_COUNT = 256;

  public static Table<DeletedLedgers> getTable(String logCluster) {
    return new Table<>("deleted-ledgers-" + logCluster, DeletedLedgers.class, 0);
  }

  /** All trial segments share one key. */
  static String toKey(SegmentId segment) {
    return Table.formatKey(Math.max(-1, segment.partition()));
  }

  /** Returns whether older tombstones may have been dropped. */
  public boolean reachesLimit() {
    return ledgerIds.size() >= MAX_LEDGER_COUNT;
  }

  DeletedLedgers withLedger(long ledgerId) {
    return new DeletedLedgers(
        Stream.concat(ledgerIds.stream(), Stream.of(ledgerId))
            .skip(Math.max(0, ledgerIds.size() + 1 - MAX_LEDGER_COUNT))
            .toList());
  }
}
