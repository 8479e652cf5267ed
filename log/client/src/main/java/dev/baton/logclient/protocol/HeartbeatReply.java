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
 * @param delta absent unless the node is the writer
 */
public record HeartbeatReply(Ownership ownership, boolean isStopping, @Nullable StateDelta delta)
    implements BinaryValue {
  static HeartbeatReply readFrom(ByteBuffer buffer) {
    return new HeartbeatReply(
        Ownership.readFrom(buffer),
        BinaryFields.readBoolean(buffer),
        BinaryFields.readOptional(buffer, StateDelta::readFrom));
  }

  @Override
  public int encodedBytes() {
    return ownership.encodedBytes() + 1 + BinaryFields.measureOptional(delta);
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    ownership.writeTo(buffer);
    BinaryFields.writeBoolean(buffer, isStopping);
    BinaryFields.writeOptional(buffer, delta);
  }
}
