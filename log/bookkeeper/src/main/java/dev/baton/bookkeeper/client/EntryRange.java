package dev.baton.bookkeeper.client;

/**
 * A request for consecutive entries of a ledger.
 *
 * @param isRecent the entries are new enough to be in a bookie's memory, so its network thread may
 *     serve them
 */
public record EntryRange(
    long ledgerId, long fromOffset, long endOffset, int maxBytes, boolean isRecent) {}
