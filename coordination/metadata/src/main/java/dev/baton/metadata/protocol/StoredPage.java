package dev.baton.metadata.protocol;

import org.jspecify.annotations.Nullable;

/**
 * One page as ZooKeeper holds it.
 *
 * @param zxid the transaction that last changed it, or 0 if it is absent
 * @param data null if it is absent
 */
public record StoredPage(String path, PageVersion version, long zxid, byte @Nullable [] data) {}
