package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import dev.baton.log.segment.SegmentId;
import java.util.List;

/**
 * The records of an ended segment from {@code start} on, stored in the segment {@code id} of
 * another log cluster.
 *
 * @param chunks in offset order
 */
public record SegmentCopy(SegmentId id, String logCluster, Checkpoint start, List<Chunk> chunks) {
  /**
   * The copy's record at {@code copyOffset} holds the next original records below {@code
   * endOffset}.
   */
  public record Chunk(long endOffset, long copyOffset) {}

  public boolean containsOffset(long offset) {
    return offset >= start.position().offset();
  }

  /** Returns the chunk with the first original record at or after {@code offset}. */
  public Chunk getChunk(long offset) {
    return chunks.stream().filter(chunk -> chunk.endOffset() > offset).findFirst().orElseThrow();
  }
}
