package dev.baton.log.segment;

import java.util.concurrent.CompletableFuture;

/** The only writer of a segment. */
public interface SegmentAppender {
  /**
   * Completes with the record's offset once it is fsynced in two zones. Appends may be pipelined,
   * and are confirmed in order. Any failure means that the outcome is unknown, and all later
   * appends fail too; the segment then holds a prefix of what was appended.
   */
  CompletableFuture<Long> appendRecord(byte[] record);

  /** Ends the segment after the appends in flight, and releases resources even if that fails. */
  CompletableFuture<Void> closeSegment();
}
