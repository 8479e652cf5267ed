package dev.baton.bookkeeper.storage;

import dev.baton.bookkeeper.client.StoredEntry;
import java.util.Optional;

/** Supplies intact copies of damaged entries. */
public interface EntrySource {
  /**
   * Returns empty if the metadata shows that the entry is not needed. Blocks, and throws {@code
   * UnavailableException} if it is needed but no copy is available.
   */
  Optional<StoredEntry> fetchEntry(long ledgerId, long offset);
}
