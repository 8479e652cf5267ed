package dev.baton.kafka.fence;

import dev.baton.common.CorruptDataException;
import dev.baton.common.UnsupportedVersionException;
import dev.baton.log.segment.SegmentId;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a record says about itself.
 *
 * @param index its position in the segment's chain; the {@code OPEN} record has 0
 * @param confirmedOffset the offset of a record of the chain that was confirmed when this one was
 *     sent
 */
public record ChainHeader(Kind kind, SegmentId segment, long index, long confirmedOffset) {
  /** The roles of records. */
  public enum Kind {
    OPEN,
    DATA,
    CLAIM
  }

  private static final List<Kind> KINDS_BY_CODE = List.of(Kind.OPEN, Kind.DATA, Kind.CLAIM);
  private static final int MAGIC = 0x42544e43;
  private static final byte VERSION = 1;
  private static final int SIZE_BYTES = 38;

  public static ChainHeader ofClaim(SegmentId segment) {
    return new ChainHeader(Kind.CLAIM, segment, 0, 0);
  }

  /** Returns null for the key of a record that Baton did not write. */
  public static @Nullable ChainHeader decode(byte @Nullable [] key) {
    if (key == null || key.length <= Integer.BYTES || ByteBuffer.wrap(key).getInt() != MAGIC) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(key).position(Integer.BYTES);
    byte version = buffer.get();
    if (version > VERSION) {
      throw new UnsupportedVersionException("a Kafka record's key", "version " + version);
    }
    if (version != VERSION || key.length != SIZE_BYTES) {
      throw new CorruptDataException(
          "a record's key has version %d and %d bytes; this release reads version %d"
              .formatted(version, key.length, VERSION));
    }
    return new ChainHeader(
        KINDS_BY_CODE.get(buffer.get()),
        new SegmentId(buffer.getInt(), buffer.getInt(), buffer.getLong()),
        buffer.getLong(),
        buffer.getLong());
  }

  public byte[] encode() {
    return ByteBuffer.wrap(new byte[SIZE_BYTES])
        .putInt(MAGIC)
        .put(VERSION)
        .put((byte) KINDS_BY_CODE.indexOf(kind))
        .putInt(segment.partition())
        .putInt(segment.epoch())
        .putLong(segment.nonce())
        .putLong(index)
        .putLong(confirmedOffset)
        .array();
  }

  boolean continuesChain(ChainHeader previous) {
    return kind == Kind.DATA && index == previous.index + 1;
  }
}
