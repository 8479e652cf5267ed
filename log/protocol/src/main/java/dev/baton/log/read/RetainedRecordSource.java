package dev.baton.log.read;

import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the confirmed records that a segment's writer, or a later one, has in memory. Confined to
 * the readers' loop.
 */
@FunctionalInterface
public interface RetainedRecordSource {
  /** Completes as {@code SegmentReader.readRecords} does, or fails as unavailable. */
  CompletableFuture<List<SegmentRecord>> readRecords(
      Segment segment, long fromOffset, long endOffset, int maxBytes);
}
