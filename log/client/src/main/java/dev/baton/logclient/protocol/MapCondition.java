package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/**
 * The partition map by which a request was routed.
 *
 * @param isLookup the writer raises its fence to {@code version}, and only looks for the batch
 */
public record MapCondition(long version, boolean isLookup) implements BinaryValue {
  /** Takes no bytes, so the request is that of release 0.1.0. */
  public static final MapCondition INITIAL = new MapCondition(0, false);

  private static final byte TAG = -16;

  static MapCondition readFrom(ByteBuffer buffer) {
    return buffer.get(buffer.position()) == TAG
        ? new MapCondition(
            buffer.position(buffer.position() + 1).getLong(), BinaryFields.readBoolean(buffer))
        : INITIAL;
  }

  @Override
  public int encodedBytes() {
    return equals(INITIAL) ? 0 : 2 + Long.BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    if (!equals(INITIAL)) {
      BinaryFields.writeBoolean(buffer.put(TAG).putLong(version), isLookup);
    }
  }
}
