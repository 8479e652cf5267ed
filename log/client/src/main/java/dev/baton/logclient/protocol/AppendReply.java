package dev.baton.logclient.protocol;

import dev.baton.log.Position;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/** The answer to an {@link AppendRequest}. */
public sealed interface AppendReply extends BinaryValue {
  /** Returns the partition's log time as far as the node knows it. */
  long logTimeMs();

  static AppendReply readFrom(ByteBuffer buffer) {
    long logTimeMs = buffer.getLong();
    return BinaryFields.readBoolean(buffer)
        ? new Acked(logTimeMs, BinaryFields.readPosition(buffer))
        : new Retry(logTimeMs, Ownership.readFrom(buffer), BinaryFields.readString(buffer));
  }

  /** The batch is durable at or before {@code position}. */
  record Acked(long logTimeMs, Position position) implements AppendReply {
    @Override
    public int encodedBytes() {
      return Long.BYTES + 1 + BinaryFields.POSITION_BYTES;
    }

    @Override
    public void writeTo(ByteBuffer buffer) {
      BinaryFields.writeBoolean(buffer.putLong(logTimeMs), true);
      BinaryFields.writePosition(buffer, position);
    }
  }

  /** The outcome is unknown; {@code ownership} may name another node. */
  record Retry(long logTimeMs, Ownership ownership, String reason) implements AppendReply {
    @Override
    public int encodedBytes() {
      return Long.BYTES + 1 + ownership.encodedBytes() + BinaryFields.measureString(reason);
    }

    @Override
    public void writeTo(ByteBuffer buffer) {
      BinaryFields.writeBoolean(buffer.putLong(logTimeMs), false);
      ownership.writeTo(buffer);
      BinaryFields.writeString(buffer, reason);
    }
  }
}
