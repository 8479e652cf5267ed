package dev.baton.bookkeeper.metadata;

import java.util.Map;

/**
 * The ledgers on a bookie's disk, whether or not the metadata lists them. It is served like {@link
 * BookieStatus}; a bookie of an earlier release answers that it has no such entry.
 *
 * @param startedStale the bookie started on an empty or old disk, and its repair omits the ledgers
 *     that the metadata lacks
 * @param lastOffsets by ledger ID
 */
public record StoredLedgers(boolean startedStale, Map<Long, Long> lastOffsets) {
  public static final long LEDGER_ID = 2;
}
