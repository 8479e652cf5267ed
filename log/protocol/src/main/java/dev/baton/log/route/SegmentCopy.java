package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStores;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The records of an ended segment from {@code start} on, stored in the segment {@code id}.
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

  /** Reads the original records from {@code fromOffset} to the end of their chunk. */
  public CompletableFuture<List<SegmentRecord>> readRecords(SegmentStores stores, long fromOffset) {
    long offset = getChunk(fromOffset).copyOffset();
    return stores
        .useReader(
            logCluster,
            id,
            reader -> reader.readRecords(offset, offset + 1, SegmentStore.MAX_RECORD_BYTES))
        .thenApply(stored ->
            ((LogRecord.Copy) RecordCodec.decodeRecord(id, stored.getFirst()))
                .records().stream().filter(record -> record.offset() >= fromOffset).toList());
  }

  /** Returns the chunk with the first original record at or after {@code offset}. */
  private Chunk getChunk(long offset) {
    return chunks.stream().filter(chunk -> chunk.endOffset() > offset).findFirst().orElseThrow();
  }
}
