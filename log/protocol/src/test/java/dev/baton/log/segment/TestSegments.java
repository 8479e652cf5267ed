package dev.baton.log.segment;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.format.RecordState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Blocking operations on segments, for the tests of log engines. */
public final class TestSegments {
  public static final int PARTITION_COUNT = 24;

  private static final AtomicInteger NEXT_PARTITION = new AtomicInteger();

  private TestSegments() {}

  /** Returns a new ID, on the next of {@link #PARTITION_COUNT} partitions. */
  public static SegmentId createId() {
    return new SegmentId(
        NEXT_PARTITION.getAndIncrement() % PARTITION_COUNT,
        1,
        ThreadLocalRandom.current().nextLong());
  }

  /** Appends random records without waiting in between, and returns them once all are confirmed. */
  public static List<SegmentRecord> appendRecords(
      SegmentAppender appender, int count, int sizeBytes) {
    List<CompletableFuture<SegmentRecord>> appends = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[] bytes = new byte[sizeBytes];
      ThreadLocalRandom.current().nextBytes(bytes);
      appends.add(
          appender.appendRecord(bytes).thenApply(offset -> new SegmentRecord(offset, bytes)));
    }
    return awaitResult(Futures.collectAll(appends));
  }

  /** Creates a segment with the records that a writer appends before a route lists it. */
  public static SegmentAppender createWithHeader(SegmentStore store, SegmentId id) {
    SegmentAppender appender = awaitResult(store.createSegment(id));
    for (LogRecord record :
        List.of(
            new LogRecord.Header(id),
            new LogRecord.Group(RecordState.INITIAL, List.of(), List.of()))) {
      awaitResult(appender.appendRecord(RecordCodec.encodeRecord(record)));
    }
    return appender;
  }

  public static void appendBatch(SegmentAppender appender) {
    Batch batch = new Batch(new BatchId(1, 1), 1, 1, new byte[10]);
    RecordState state = new RecordState(1, 0, 1, 0, 0, Checkpoint.START.position());
    awaitResult(
        appender.appendRecord(
            RecordCodec.encodeRecord(new LogRecord.Group(state, List.of(batch), List.of()))));
  }

  public static List<SegmentRecord> readRecords(
      SegmentStore store, SegmentId id, long fromOffset, long endOffset) {
    List<SegmentRecord> records = new ArrayList<>();
    try (SegmentReader reader = store.openReader(id)) {
      for (long offset = fromOffset; offset < endOffset; offset = getEnd(records)) {
        records.addAll(awaitResult(reader.readRecords(offset, endOffset, 1 << 20)));
      }
    }
    return records;
  }

  public static long getEnd(List<SegmentRecord> records) {
    return records.getLast().offset() + 1;
  }

  /** Asserts that the segment holds exactly {@code expected} in their range of offsets. */
  public static void assertReadable(
      SegmentStore store, SegmentId id, List<SegmentRecord> expected) {
    List<SegmentRecord> actual =
        readRecords(store, id, expected.getFirst().offset(), getEnd(expected));
    assertThat(describeRecords(actual)).isEqualTo(describeRecords(expected));
  }

  public static void assertAppendFails(SegmentAppender appender) {
    assertThatThrownBy(() -> awaitResult(appender.appendRecord(new byte[10])))
        .isInstanceOf(UnavailableException.class);
  }

  private static List<String> describeRecords(List<SegmentRecord> records) {
    return records.stream()
        .map(record ->
            record.offset() + ":" + record.bytes().length + ":" + Arrays.hashCode(record.bytes()))
        .toList();
  }
}
