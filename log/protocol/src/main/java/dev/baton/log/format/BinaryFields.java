package dev.baton.log.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Position;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the fields that records and the writers' messages share. */
public final class BinaryFields {
  public static final int POSITION_BYTES = Integer.BYTES + Long.BYTES;
  public static final int BATCH_ID_BYTES = 2 * Long.BYTES;
  static final int SEGMENT_ID_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** In a batch's event count, from feature level 4. */
  private static final int REPLACEMENT_BIT = 1 << 31;

  private BinaryFields() {}

  public static void writeBoolean(ByteBuffer buffer, boolean value) {
    buffer.put((byte) (value ? 1 : 0));
  }

  public static boolean readBoolean(ByteBuffer buffer) {
    return buffer.get() != 0;
  }

  public static void writePosition(ByteBuffer buffer, Position position) {
    buffer.putInt(position.epoch()).putLong(position.offset());
  }

  public static Position readPosition(ByteBuffer buffer) {
    return new Position(buffer.getInt(), buffer.getLong());
  }

  public static void writeBatchId(ByteBuffer buffer, BatchId id) {
    buffer.putLong(id.high()).putLong(id.low());
  }

  public static BatchId readBatchId(ByteBuffer buffer) {
    return new BatchId(buffer.getLong(), buffer.getLong());
  }

  static void writeSegmentId(ByteBuffer buffer, SegmentId id) {
    buffer.putInt(id.partition()).putInt(id.epoch()).putLong(id.nonce());
  }

  static SegmentId readSegmentId(ByteBuffer buffer) {
    return new SegmentId(buffer.getInt(), buffer.getInt(), buffer.getLong());
  }

  public static int measureBatch(Batch batch) {
    return BATCH_ID_BYTES + 3 * Integer.BYTES + batch.payload().length;
  }

  public static void writeBatch(ByteBuffer buffer, Batch batch) {
    writeBatchId(buffer, batch.id());
    buffer
        .putInt(batch.environmentId())
        .putInt(batch.eventCount() | (batch.isReplacement() ? REPLACEMENT_BIT : 0));
    writeBytes(buffer, batch.payload());
  }

  public static Batch readBatch(ByteBuffer buffer) {
    BatchId id = readBatchId(buffer);
    int environmentId = buffer.getInt();
    int flaggedCount = buffer.getInt();
    return new Batch(
        id,
        environmentId,
        flaggedCount & ~REPLACEMENT_BIT,
        readBytes(buffer),
        (flaggedCount & REPLACEMENT_BIT) != 0);
  }

  public static int measureRecords(List<SegmentRecord> records) {
    return Integer.BYTES
        + records.stream()
            .mapToInt(record -> Long.BYTES + Integer.BYTES + record.bytes().length)
            .sum();
  }

  public static void writeRecords(ByteBuffer buffer, List<SegmentRecord> records) {
    buffer.putInt(records.size());
    records.forEach(record -> writeBytes(buffer.putLong(record.offset()), record.bytes()));
  }

  public static List<SegmentRecord> readRecords(ByteBuffer buffer) {
    return readList(buffer, source -> new SegmentRecord(source.getLong(), readBytes(source)));
  }

  public static int measureString(String text) {
    return Integer.BYTES + text.getBytes(UTF_8).length;
  }

  public static void writeString(ByteBuffer buffer, String text) {
    writeBytes(buffer, text.getBytes(UTF_8));
  }

  public static String readString(ByteBuffer buffer) {
    return new String(readBytes(buffer), UTF_8);
  }

  public static int measureList(List<? extends BinaryValue> values) {
    return Integer.BYTES + values.stream().mapToInt(BinaryValue::encodedBytes).sum();
  }

  public static void writeList(ByteBuffer buffer, List<? extends BinaryValue> values) {
    buffer.putInt(values.size());
    values.forEach(value -> value.writeTo(buffer));
  }

  public static <T> List<T> readList(ByteBuffer buffer, Function<ByteBuffer, T> reader) {
    List<T> values = new ArrayList<>();
    for (int remaining = buffer.getInt(); remaining > 0; remaining--) {
      values.add(reader.apply(buffer));
    }
    return values;
  }

  public static int measureOptional(@Nullable BinaryValue value) {
    return 1 + (value == null ? 0 : value.encodedBytes());
  }

  public static void writeOptional(ByteBuffer buffer, @Nullable BinaryValue value) {
    writeBoolean(buffer, value != null);
    if (value != null) {
      value.writeTo(buffer);
    }
  }

  public static <T> @Nullable T readOptional(ByteBuffer buffer, Function<ByteBuffer, T> reader) {
    return readBoolean(buffer) ? reader.apply(buffer) : null;
  }

  static int measureVarint(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  static void writeVarint(ByteBuffer buffer, long value) {
    long remaining = value;
    for (; (remaining >>> 7) != 0; remaining >>>= 7) {
      buffer.put((byte) (remaining | 0x80));
    }
    buffer.put((byte) remaining);
  }

  static long readVarint(ByteBuffer buffer) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static void writeBytes(ByteBuffer buffer, byte[] bytes) {
    buffer.putInt(bytes.length).put(bytes);
  }

  private static byte[] readBytes(ByteBuffer buffer) {
    int length = buffer.getInt();
    Objects.checkFromIndexSize(buffer.position(), length, buffer.limit());
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
