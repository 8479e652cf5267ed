package dev.baton.log.format;

import dev.baton.log.Batch;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.List;

/** A record of a segment. */
public sealed interface LogRecord {
  /** Identifies a segment and proves it writable, before the end of its predecessor is known. */
  record Header(SegmentId id) implements LogRecord {}

  /** A record of the partition's writer. */
  sealed interface Stamped extends LogRecord {
    RecordState stamp();

    /** Returns the IDs of the batches that count from this record on. */
    IdRun collectBatchIds();

    /** Returns the entries that this record changes, and those of its snapshot slice. */
    default List<EnvironmentEntry> environments() {
      return List.of();
    }
  }

  /** One group commit: whole batches and a slice of a snapshot, each of which may be empty. */
  record Group(
      RecordState stamp,
      List<Batch> batches,
      List<IdRun> snapshotSlice,
      List<EnvironmentEntry> environments)
      implements Stamped {
    public Group(RecordState stamp, List<Batch> batches, List<IdRun> snapshotSlice) {
      this(stamp, batches, snapshotSlice, List.of());
    }

    @Override
    public IdRun collectBatchIds() {
      return IdRun.fromBatches(batches, stamp);
    }
  }

  /**
   * A part of a batch that is too large for one record.
   *
   * @param part the batch, with only this fragment's bytes as its payload
   * @param payloadLength the length of the whole payload
   */
  record Fragment(
      RecordState stamp,
      Batch part,
      int payloadOffset,
      int payloadLength,
      List<EnvironmentEntry> environments)
      implements Stamped {
    public boolean isLast() {
      return payloadOffset + part.payload().length == payloadLength;
    }

    @Override
    public IdRun collectBatchIds() {
      return IdRun.fromBatches(isLast() ? List.of(part) : List.of(), stamp);
    }
  }

  /** The commit point of a handoff: the partition continues at the start of {@code successor}. */
  record Marker(RecordState stamp, Segment successor) implements Stamped {
    @Override
    public IdRun collectBatchIds() {
      return IdRun.fromBatches(List.of(), stamp);
    }
  }

  /** Consecutive encoded records of another segment, with their offsets there. */
  record Copy(List<SegmentRecord> records) implements LogRecord {}
}
