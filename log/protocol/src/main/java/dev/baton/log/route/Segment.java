package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import dev.baton.log.segment.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a partition.
 *
 * @param writer the name of the ingest node that created the segment
 * @param pending prepared as a successor; its predecessor's marker may or may not exist
 * @param end present once sealed; its offset is the segment's end
 */
public record Segment(
    SegmentId id, String logCluster, String writer, boolean pending, @Nullable Checkpoint end) {
  /** Returns a segment that is neither pending nor sealed. */
  public static Segment ofOpen(SegmentId id, String logCluster, String writer) {
    return new Segment(id, logCluster, writer, false, null);
  }
}
