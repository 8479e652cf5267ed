package dev.baton.log.format;

import dev.baton.common.CorruptDataException;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Converts records to and from the format that this package describes. */
public final class RecordCodec {
  private static final byte INITIAL_VERSION = 1;

  /** A record has the lowest version that can hold it. This one adds environment entries. */
  private static final byte ENTRIES_VERSION = 2;

  /** Adds the sequences of ID runs. */
  private static final byte VERSION = 3;

  private static final byte HEADER = 1;
  private static final byte GROUP = 2;
  private static final byte FRAGMENT = 3;
  private static final byte MARKER = 4;
  private static final byte COPY = 5;
  private static final int ENVELOPE_BYTES = 2 + Integer.BYTES;

  private RecordCodec() {}

  @SuppressWarnings("ByteBufferBackingArray") // allocateRecord makes the whole array the record.
  public static byte[] encodeRecord(LogRecord record) {
    ByteBuffer buffer =
        switch (record) {
          case LogRecord.Header header -> encodeHeader(header);
          case LogRecord.Group group -> encodeGroup(group);
          case LogRecord.Fragment fragment -> encodeFragment(fragment);
          case LogRecord.Marker marker -> encodeMarker(marker);
          case LogRecord.Copy copy -> encodeCopy(copy);
        };
    return buffer.putInt(computeCrc(buffer)).array();
  }

  /** Decodes a record of {@code segment}, or throws {@link CorruptDataException}. */
  public static LogRecord decodeRecord(SegmentId segment, SegmentRecord record) {
    byte[] bytes = record.bytes();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < ENVELOPE_BYTES
        || buffer.getInt(bytes.length - Integer.BYTES) != computeCrc(buffer)) {
      throw describeCorruption(segment, record, "fails its checksum");
    }
    int version = Byte.toUnsignedInt(buffer.get());
    if (version > VERSION) {
      throw new UnsupportedVersionException(
          "record %d of segment %s".formatted(record.offset(), segment), "version " + version);
    }
    if (version < INITIAL_VERSION) {
      throw describeCorruption(segment, record, "has version " + version);
    }
    byte kind = buffer.get();
    return switch (kind) {
      case HEADER -> new LogRecord.Header(BinaryFields.readSegmentId(buffer));
      case GROUP ->
          new LogRecord.Group(
              RecordState.readFrom(buffer),
              BinaryFields.readList(buffer, BinaryFields::readBatch),
              BinaryFields.readList(buffer, IdRun::readFrom),
              readEnvironments(buffer, version));
      case FRAGMENT ->
          new LogRecord.Fragment(
              RecordState.readFrom(buffer),
              BinaryFields.readBatch(buffer),
              buffer.getInt(),
              buffer.getInt(),
              readEnvironments(buffer, version));
      case MARKER ->
          new LogRecord.Marker(
              RecordState.readFrom(buffer),
              Segment.ofOpen(
                  BinaryFields.readSegmentId(buffer),
                  BinaryFields.readString(buffer),
                  BinaryFields.readString(buffer)));
      case COPY -> new LogRecord.Copy(BinaryFields.readRecords(buffer));
      default -> throw describeCorruption(segment, record, "has unknown kind " + kind);
    };
  }

  /**
   * Returns the prefix that ends with {@code stored}, unless that is a header or a batch is
   * unfinished.
   */
  public static Optional<Checkpoint> decodePrefix(SegmentId segment, SegmentRecord stored) {
    return switch (decodeRecord(segment, stored)) {
      case LogRecord.Fragment fragment when !fragment.isLast() -> Optional.empty();
      case LogRecord.Stamped stamped ->
          Optional.of(
              stamped.stamp().toCheckpoint(new Position(segment.epoch(), stored.offset() + 1)));
      default -> Optional.empty();
    };
  }

  private static ByteBuffer encodeHeader(LogRecord.Header header) {
    ByteBuffer buffer = allocateRecord(HEADER, BinaryFields.SEGMENT_ID_BYTES);
    BinaryFields.writeSegmentId(buffer, header.id());
    return buffer;
  }

  private static ByteBuffer encodeGroup(LogRecord.Group group) {
    int batchBytes = group.batches().stream().mapToInt(BinaryFields::measureBatch).sum();
    ByteBuffer buffer =
        allocateStampedRecord(
            GROUP,
            group,
            Integer.BYTES + batchBytes + BinaryFields.measureList(group.snapshotSlice()));
    buffer.putInt(group.batches().size());
    group.batches().forEach(batch -> BinaryFields.writeBatch(buffer, batch));
    BinaryFields.writeList(buffer, group.snapshotSlice());
    return writeEnvironments(buffer, group);
  }

  private static ByteBuffer encodeFragment(LogRecord.Fragment fragment) {
    ByteBuffer buffer =
        allocateStampedRecord(
            FRAGMENT, fragment, BinaryFields.measureBatch(fragment.part()) + 2 * Integer.BYTES);
    BinaryFields.writeBatch(buffer, fragment.part());
    buffer.putInt(fragment.payloadOffset()).putInt(fragment.payloadLength());
    return writeEnvironments(buffer, fragment);
  }

  private static ByteBuffer encodeMarker(LogRecord.Marker marker) {
    Segment successor = marker.successor();
    ByteBuffer buffer =
        allocateStampedRecord(
            MARKER,
            marker,
            BinaryFields.SEGMENT_ID_BYTES
                + BinaryFields.measureString(successor.logCluster())
                + BinaryFields.measureString(successor.writer()));
    BinaryFields.writeSegmentId(buffer, successor.id());
    BinaryFields.writeString(buffer, successor.logCluster());
    BinaryFields.writeString(buffer, successor.writer());
    return buffer;
  }

  private static ByteBuffer encodeCopy(LogRecord.Copy copy) {
    ByteBuffer buffer = allocateRecord(COPY, BinaryFields.measureRecords(copy.records()));
    BinaryFields.writeRecords(buffer, copy.records());
    return buffer;
  }

  private static ByteBuffer allocateRecord(byte kind, int bodyBytes) {
    return ByteBuffer.allocate(ENVELOPE_BYTES + bodyBytes).put(INITIAL_VERSION).put(kind);
  }

  private static ByteBuffer allocateStampedRecord(
      byte kind, LogRecord.Stamped record, int remainingBytes) {
    byte version = selectVersion(record);
    int entryBytes =
        version == INITIAL_VERSION ? 0 : BinaryFields.measureList(record.environments());
    ByteBuffer buffer =
        allocateRecord(kind, record.stamp().encodedBytes() + remainingBytes + entryBytes);
    record.stamp().writeTo(buffer.put(0, version));
    return buffer;
  }

  private static byte selectVersion(LogRecord.Stamped record) {
    if (record instanceof LogRecord.Group group
        && !group.snapshotSlice().isEmpty()
        && group.snapshotSlice().getFirst().hasSequences()) {
      return VERSION;
    }
    return record.environments().isEmpty() ? INITIAL_VERSION : ENTRIES_VERSION;
  }

  private static ByteBuffer writeEnvironments(ByteBuffer buffer, LogRecord.Stamped record) {
    if (buffer.get(0) != INITIAL_VERSION) {
      BinaryFields.writeList(buffer, record.environments());
    }
    return buffer;
  }

  private static List<EnvironmentEntry> readEnvironments(ByteBuffer buffer, int version) {
    return version == INITIAL_VERSION
        ? List.of()
        : BinaryFields.readList(buffer, EnvironmentEntry::readFrom);
  }

  private static int computeCrc(ByteBuffer record) {
    CRC32C crc = new CRC32C();
    crc.update(record.slice(0, record.limit() - Integer.BYTES));
    return (int) crc.getValue();
  }

  private static CorruptDataException describeCorruption(
      SegmentId segment, SegmentRecord record, String problem) {
    return new CorruptDataException(
        "record %d of segment %s %s".formatted(record.offset(), segment, problem));
  }
}
