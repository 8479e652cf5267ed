package dev.baton.log.read;

import dev.baton.log.segment.SegmentStore;

/**
 * Bounds the memory of all ranges that a process reads ahead. A permit covers one read of the
 * largest size. Readers that catch up get only half, so that a busy partition stays fresh while
 * others recover. Confined to the readers' loop.
 */
public final class ReadAheadBudget {
  static final int BYTES_PER_PERMIT = SegmentStore.MAX_RECORD_BYTES;

  /** More would only queue at the log servers, ahead of other partitions' reads. */
  private static final int MAX_PERMIT_COUNT = 32;

  private final int permitCount;
  private int usedCount;

  public ReadAheadBudget(long limitBytes) {
    permitCount = (int) Math.min(MAX_PERMIT_COUNT, limitBytes / BYTES_PER_PERMIT);
  }

  boolean tryAcquirePermit(boolean isCatchingUp) {
    if (usedCount >= (isCatchingUp ? permitCount / 2 : permitCount)) {
      return false;
    }
    usedCount++;
    return true;
  }

  void releasePermit() {
    usedCount--;
  }
}
