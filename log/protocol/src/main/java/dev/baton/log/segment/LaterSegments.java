package dev.baton.log.segment;

import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the records which prove that restored routes are outdated. A writer appends a batch
 * only to a segment that its route lists, and the route's next epoch is then above the segment's.
 *
 * @param nextEpochs of the restored routes, by partition
 */
public record LaterSegments(Map<Integer, Integer> nextEpochs) {
  /**
   * What the search of one log cluster has found.
   *
   * @param segment a later segment with a batch
   * @param failure why the search may have missed one
   */
  public record Result(@Nullable SegmentId segment, @Nullable String failure) {
    public static final Result NONE = new Result(null, null);
  }

  public boolean includesSegment(SegmentId id) {
    return id.partition() >= 0 && id.epoch() >= nextEpochs.getOrDefault(id.partition(), 1);
  }

  /** A later segment without a batch may be the rest of a failed takeover, and proves nothing. */
  public boolean isLaterBatch(SegmentId id, SegmentRecord record) {
    return includesSegment(id)
        && RecordCodec.decodeRecord(id, record) instanceof LogRecord.Stamped stamped
        && stamped.collectBatchIds().idCount() > 0;
  }
}
