package dev.baton.bookkeeper.storage;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of one ledger in one journal file. Guarded by the {@link EntryIndex}. */
final class EntryRun {
  /** Where an entry lies in its file. */
  record Location(int position, int length) {
    static final int BYTES = 2 * Integer.BYTES;

    static Location readFrom(ByteBuffer locations, int index) {
      return new Location(
          locations.getInt(index * BYTES), locations.getInt(index * BYTES + Integer.BYTES));
    }
  }

  final JournalFile file;

  /** The run's index among the runs of its file. */
  final int ordinal;

  final long ledgerId;
  final long firstOffset;

  private int entryCount;
  private int byteCount;

  /** Null once the index file has them, so that the heap holds nothing for each entry on disk. */
  private @Nullable ByteBuffer locations = ByteBuffer.allocate(Location.BYTES);

  EntryRun(JournalFile file, int ordinal, long ledgerId, long firstOffset) {
    this.file = file;
    this.ordinal = ordinal;
    this.ledgerId = ledgerId;
    this.firstOffset = firstOffset;
  }

  long endOffset() {
    return firstOffset + entryCount;
  }

  int byteCount() {
    return byteCount;
  }

  void addEntry(Location location) {
    ByteBuffer target = requireNonNull(locations);
    if (!target.hasRemaining()) {
      target = ByteBuffer.allocate(2 * target.capacity()).put(target.flip());
    }
    locations = target.putInt(location.position()).putInt(location.length());
    entryCount++;
    byteCount += location.length();
  }

  /** Returns a view that later entries do not change, or null if only the index file has them. */
  @Nullable ByteBuffer getLocations() {
    return locations == null ? null : locations.slice(0, entryCount * Location.BYTES);
  }

  void dropLocations() {
    locations = null;
  }
}
