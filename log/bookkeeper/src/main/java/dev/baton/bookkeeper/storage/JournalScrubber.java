package dev.baton.bookkeeper.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reads all live entries, newest file first, so that damage is found while the peers still have
 * their copies. One thread at a time runs it.
 */
final class JournalScrubber {
  private static final long PASS_INTERVAL_MS = 600_000;
  private static final long BYTES_PER_MS = (8 << 20) / 1_000;

  /** What the first call verifies, before the bookie is ready. */
  private static final long INITIAL_BYTES = 256 << 20;

  private final EntryIndex index;
  private final JournalReader reader;
  private final Journal journal;
  private final Deque<JournalFile> remainingFiles = new ArrayDeque<>();
  private long nextPassMs = Long.MIN_VALUE;
  private long nextFileMs = Long.MIN_VALUE;

  JournalScrubber(EntryIndex index, JournalReader reader, Journal journal) {
    this.index = index;
    this.reader = reader;
    this.journal = journal;
  }

  /** Verifies the files that are due at {@code nowMs}. */
  void scrubFiles(long nowMs) {
    if (nowMs < nextFileMs) {
      return;
    }
    long budgetBytes = nextPassMs == Long.MIN_VALUE ? INITIAL_BYTES : 1_000 * BYTES_PER_MS;
    if (remainingFiles.isEmpty() && nowMs >= nextPassMs) {
      remainingFiles.addAll(index.listFiles(Long.MAX_VALUE, _ -> true));
      nextPassMs = nowMs + PASS_INTERVAL_MS;
    }
    while (budgetBytes > 0 && !remainingFiles.isEmpty()) {
      budgetBytes -= scrubFile(remainingFiles.removeLast());
    }
    nextFileMs = nowMs + Math.max(0, -budgetBytes) / BYTES_PER_MS;
  }

  /** Returns the number of bytes read. */
  private long scrubFile(JournalFile file) {
    ByteBuf entry = Unpooled.buffer();
    long byteCount = 0;
    try {
      if (file.hasIndexFile) {
        reader.loadIndexFile(file);
      }
      for (EntryIndex.Lookup lookup : index.listLiveRuns(file)) {
        for (long offset = lookup.run().firstOffset; offset < lookup.endOffset(); offset++) {
          EntryRun.Location location = reader.locateEntry(lookup, offset);
          if (journal.isSynced(file.name.number(), location.position())) {
            reader.readEntry(lookup.run(), offset, location, entry);
            byteCount += Math.max(location.length(), JournalFormat.BLOCK_BYTES);
          }
        }
      }
    } catch (IOException _) {
      // The reader has marked the file, and the rewrite verifies its other entries.
    }
    return byteCount;
  }
}
