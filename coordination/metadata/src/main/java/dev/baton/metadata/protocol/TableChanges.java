package dev.baton.metadata.protocol;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What brings a copy of a table up to the transaction {@code zxid}.
 *
 * @param presentPaths all pages of the table, or null if none was deleted
 * @param truncated more changes follow at once
 */
public record TableChanges(
    long zxid, List<StoredPage> pages, @Nullable Set<String> presentPaths, boolean truncated) {}
