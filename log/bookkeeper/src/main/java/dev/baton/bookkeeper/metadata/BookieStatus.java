package dev.baton.bookkeeper.metadata;

/**
 * What a bookie reports about itself. It is served as JSON from a reserved ledger, so that a poll
 * tests, and keeps open, the same connection that appends use.
 *
 * @param writable false while the disk is full
 * @param staleDisk the bookie started on an empty or old disk, and has not caught up yet
 * @param incompleteLedgerCount ledgers of which this bookie still lacks confirmed entries
 */
public record BookieStatus(
    String name, long freeBytes, boolean writable, boolean staleDisk, int incompleteLedgerCount) {
  public static final long LEDGER_ID = 1;
}
