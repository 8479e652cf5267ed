package dev.baton.logclient.protocol;

import dev.baton.log.Position;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/** Tells a writer that a replica has read, or flushed, {@code partition} up to {@code position}. */
public record ReadProgress(int partition, Position position) implements BinaryValue {
  static ReadProgress readFrom(ByteBuffer buffer) {
    return new ReadProgress(buffer.getInt(), BinaryFields.readPosition(buffer));
  }

  @Override
  public int encodedBytes() {
    return Integer.BYTES + BinaryFields.POSITION_BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer.putInt(partition);
    BinaryFields.writePosition(buffer, position);
  }
}
