package dev.baton.replica.lifecycle;

import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.FileInfo;
import java.util.List;

/**
 * Tiered merging: {@value #FAN_IN} consecutive files of one level become one file of the next, so a
 * shard's file count is logarithmic in its size until files reach their limits.
 *
 * @param maxFileBytes the size at which a merge takes no further input
 * @param maxSpanMs the span of arrival times at which it takes no further input
 */
record MergePolicy(long maxFileBytes, long maxSpanMs) {
  static final int FAN_IN = 16;

  /** The size at which a merge of recent files takes no further input. */
  private static final long TARGET_FILE_BYTES = 64 << 20;

  /** Files before the newest this many are merged beyond the target size, whatever their levels. */
  private static final int RECENT_FILE_COUNT = 64;

  private static final long MAX_FILE_BYTES = 512 << 20;
  private static final long MIN_FILE_BYTES = 64 << 10;

  /** Retention deletes whole files, so none should hold more than this fraction of what is kept. */
  private static final int FILES_PER_RETENTION = 8;

  static MergePolicy forSettings(ReplicaSettings settings, int shardCount) {
    return new MergePolicy(
        settings.maxBytes() == 0
            ? MAX_FILE_BYTES
            : Math.clamp(
                settings.maxBytes() / Math.max(1, shardCount) / FILES_PER_RETENTION,
                MIN_FILE_BYTES,
                MAX_FILE_BYTES),
        settings.maxAgeMs() == 0 ? Long.MAX_VALUE : settings.maxAgeMs() / FILES_PER_RETENTION);
  }

  /**
   * Returns the oldest complete group of the lowest level, or else one of old files, or no file.
   */
  List<FileInfo> selectInputs(List<FileInfo> files) {

    List<FileInfo> selected = List.of();
    for (int start = 0; start < files.size(); start++) {
      if (selected.isEmpty()
          || files.get(start).content().level() < selected.getFirst().content().level()) {
        List<FileInfo> group = findGroup(files, start, false);
        selected = group.isEmpty() ? selected : group;
      }
    }
    for (int start = 0; selected.isEmpty() && start < files.size() - RECENT_FILE_COUNT; start++) {
      selected = findGroup(files, start, true);
    }
    return selected;
  }

  /** A flushed file may be a group by itself, because it may still have small blocks. */
  private List<FileInfo> findGroup(List<FileInfo> files, int start, boolean isOld) {
    long limitBytes = isOld ? maxFileBytes : Math.min(maxFileBytes, TARGET_FILE_BYTES);
    long maxInputBytes =
        isOld ? limitBytes / 2 : Math.min(limitBytes / 2, FileInfo.LARGE_FILE_BYTES);
    FileInfo.Content first = files.get(start).content();
    boolean isFlushed = first.level() == 0;
    long totalBytes = 0;
    for (int end = start; end < files.size(); end++) {
      FileInfo file = files.get(end);
      boolean followsGap =
          end > start
              && file.content().firstSequence() > files.get(end - 1).content().endSequence();
      if (followsGap
          || (!isOld && file.content().level() != first.level())
          || (!isFlushed && file.sizeBytes() >= maxInputBytes)) {
        // No later flush can extend a group that another file follows.
        return isFlushed ? files.subList(start, end) : List.of();
      }
      if (file.content().arrivalTimeMs() - first.arrivalTimeMs() > maxSpanMs) {
        return isFlushed || end - start > 1 ? files.subList(start, end) : List.of();
      }
      totalBytes += file.sizeBytes();
      if (end + 1 - start == (isOld ? RECENT_FILE_COUNT : FAN_IN) || totalBytes >= limitBytes) {
        return files.subList(start, end + 1);
      }
    }
    return List.of();
  }
}
