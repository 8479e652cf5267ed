package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import dev.baton.log.state.StateDelta;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link HeartbeatRequest}.
 *
 * @param isStopping the node asks its standbys to receive the partition
 * @param appendAgeMs the age of the oldest unconfirmed append. Release 0.1.0 reads only 0.
 * @param delta absent unless the node is the writer
 */
public record HeartbeatReply(
    Ownership ownership, boolean isStopping, long appendAgeMs, @Nullable StateDelta delta)
    implements BinaryValue {
  private static final int STOPPING_FLAG = 1;
  private static final int APPEND_AGE_FLAG = 2;

  static HeartbeatReply readFrom(ByteBuffer buffer) {
    Ownership ownership = Ownership.readFrom(buffer);
    byte flags = buffer.get();
    return new HeartbeatReply(
        ownership,
        (flags & STOPPING_FLAG) != 0,
        (flags & APPEND_AGE_FLAG) != 0 ? buffer.getLong() : 0,
        BinaryFields.readOptional(buffer, StateDelta::readFrom));
  }

  @Override
  public int encodedBytes() {
    return ownership.encodedBytes()
        + 1
        + (appendAgeMs > 0 ? Long.BYTES : 0)
        + BinaryFields.measureOptional(delta);
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    ownership.writeTo(buffer);
    buffer.put((byte) ((isStopping ? STOPPING_FLAG : 0) | (appendAgeMs > 0 ? APPEND_AGE_FLAG : 0)));
    if (appendAgeMs > 0) {
      buffer.putLong(appendAgeMs);
    }
    BinaryFields.writeOptional(buffer, delta);
  }
}
