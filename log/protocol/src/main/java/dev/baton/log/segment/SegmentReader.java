package dev.baton.log.segment;

import dev.baton.common.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the confirmed records of one segment. Only {@link #readRange} may overlap other calls. */
public interface SegmentReader extends Service {
  /**
   * Returns consecutive records from {@code fromOffset} and below {@code endOffset}: at least one,
   * and about {@code maxBytes} at most. Fails with {@code LogMismatchException} if they were
   * trimmed or deleted, or if the cluster is not the one that stored them.
   *
   * @param fromOffset 0, a record's offset, or that plus one; below {@code endOffset}
   * @param endOffset an end that the caller knows to be confirmed, from the appender, from a fence
   *     or from {@link #readConfirmedEnd}
   */
  CompletableFuture<List<SegmentRecord>> readRecords(long fromOffset, long endOffset, int maxBytes);

  /** Returns whether concurrent calls of {@link #readRange} are faster than one read at a time. */
  default boolean prefersConcurrentReads() {
    return false;
  }

  /**
   * Like {@link #readRecords}, for any offsets below a confirmed end. If the range has no record,
   * it returns none or fails with {@code LogMismatchException}, which then proves nothing.
   */
  default CompletableFuture<List<SegmentRecord>> readRange(
      long fromOffset, long endOffset, int maxBytes) {
    return readRecords(fromOffset, endOffset, maxBytes);
  }

  /**
   * Asks the cluster, without fencing, for an end below which all records are confirmed. It may lag
   * one append behind an open segment, and is exact for a closed or fenced one. It shows only that
   * the log grows: an evacuation may record a lower end.
   *
   * @param knownEnd an end that is known to be confirmed, or 0
   */
  CompletableFuture<Long> readConfirmedEnd(long knownEnd);
}
