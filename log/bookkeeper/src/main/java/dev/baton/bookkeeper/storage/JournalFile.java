package dev.baton.bookkeeper.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * What a journal file holds, and how much of it is still needed. Guarded by the {@link EntryIndex}.
 */
final class JournalFile {
  private static final double MAX_SPARSE_SHARE = 0.3;

  /**
   * Most files expire within a snapshot interval, so the more there is to copy, the longer it
   * waits.
   */
  private static final long COMPACTION_DELAY_MS_PER_PERCENT = 10_000;

  private static final long MAX_COMPACTION_DELAY_MS = 30_000;

  private static final long NOT_SPARSE = Long.MAX_VALUE;

  final JournalFileName name;
  final List<EntryRun> runs = new ArrayList<>();
  boolean hasIndexFile;

  private long totalBytes;
  private long liveBytes;
  private long sparseSinceMs = NOT_SPARSE;

  JournalFile(JournalFileName name) {
    this.name = name;
  }

  EntryRun addRun(long ledgerId, long firstOffset) {
    runs.add(new EntryRun(this, runs.size(), ledgerId, firstOffset));
    return runs.getLast();
  }

  void addBytes(int byteCount) {
    totalBytes += byteCount;
    liveBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    liveBytes -= byteCount;
  }

  boolean isDead() {
    return liveBytes == 0;
  }

  /** Returns whether the file has been sparse for long enough, counted from the first such call. */
  boolean isCompactionDue(long nowMs) {
    double liveShare = (double) liveBytes / totalBytes;
    if (liveShare > MAX_SPARSE_SHARE) {
      return false;
    }
    sparseSinceMs = Math.min(sparseSinceMs, nowMs);
    long delayMs = (long) (100 * liveShare * COMPACTION_DELAY_MS_PER_PERCENT);
    return nowMs - sparseSinceMs >= Math.min(delayMs, MAX_COMPACTION_DELAY_MS);
  }
}
