package dev.baton.bookkeeper.storage;

import dev.baton.common.Backoff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a journal file holds, and how much of it is still needed. Guarded by the {@link EntryIndex},
 * except for the volatile fields.
 */
final class JournalFile {
  private static final double MAX_SPARSE_SHARE = 0.3;

  /**
   * Most files expire within a snapshot interval, so the more there is to copy, the longer it
   * waits.
   */
  private static final long COMPACTION_DELAY_MS_PER_PERCENT = 10_000;

  private static final long MAX_COMPACTION_DELAY_MS = 30_000;

  private static final Backoff REWRITE_BACKOFF = new Backoff(500, 30_000);
  private static final long NOT_SPARSE = Long.MAX_VALUE;

  final JournalFileName name;
  final List<EntryRun> runs = new ArrayList<>();
  volatile boolean hasIndexFile;
  volatile boolean isIndexFileDamaged;

  /** The first failure that was seen in this file. */
  volatile @Nullable String damage;

  /**
   * It may hold entries that its scan missed, so it stays as it is until peers have supplied them.
   */
  volatile boolean hasUnknownEntries;

  private volatile @Nullable String rewriteFailure;

  // Confined to the thread that maintains the files.
  private int failedRewriteCount;
  private long earliestRewriteMs = Long.MIN_VALUE;

  private int entryCount;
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

  void addEntry(int byteCount) {
    entryCount++;
    totalBytes += byteCount;
    liveBytes += byteCount;
  }

  void releaseBytes(int byteCount) {
    liveBytes -= byteCount;
  }

  boolean isDead() {
    return liveBytes == 0 && !hasUnknownEntries;
  }

  int countEntries() {
    return entryCount;
  }

  String describeDamage() {
    return damage + (rewriteFailure == null ? "" : "; the repair failed: " + rewriteFailure);
  }

  boolean isRewriteDue(long nowMs) {
    return !hasUnknownEntries
        && nowMs >= earliestRewriteMs
        && (damage != null || isCompactionDue(nowMs));
  }

  void postponeRewrite(long nowMs, String failure) {
    rewriteFailure = failure;
    earliestRewriteMs = nowMs + REWRITE_BACKOFF.computeDelayMs(++failedRewriteCount);
  }

  /** Returns whether the file has been sparse for long enough, counted from the first such call. */
  private boolean isCompactionDue(long nowMs) {
    double liveShare = (double) liveBytes / totalBytes;
    if (liveShare > MAX_SPARSE_SHARE) {
      return false;
    }
    sparseSinceMs = Math.min(sparseSinceMs, nowMs);
    long delayMs = (long) (100 * liveShare * COMPACTION_DELAY_MS_PER_PERCENT);
    return nowMs - sparseSinceMs >= Math.min(delayMs, MAX_COMPACTION_DELAY_MS);
  }
}
