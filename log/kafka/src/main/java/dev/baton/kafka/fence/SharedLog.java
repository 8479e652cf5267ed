package dev.baton.kafka.fence;

import dev.baton.log.segment.SegmentId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A replicated log to which anyone may append. Appends may be lost, delayed, reordered or
 * duplicated.
 */
public interface SharedLog {
  /** All of Baton's records in a range of offsets that ends before {@code nextOffset}. */
  record Page(List<ChainRecord> records, long nextOffset) {
    List<ChainRecord> selectRecords(SegmentId segment) {
      return records.stream().filter(record -> record.header().segment().equals(segment)).toList();
    }
  }

  /** Completes with the offset of one copy of the record, once the log is durable up to it. */
  CompletableFuture<Long> append(ChainHeader header, byte[] payload);

  /**
   * Reads at least one offset from {@code fromOffset} and below {@code endOffset}, which must be
   * durable.
   */
  CompletableFuture<Page> read(long fromOffset, long endOffset);
}
