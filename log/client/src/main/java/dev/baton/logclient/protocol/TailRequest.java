package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/** Asks a node who writes a partition and, if the node does, how far it is confirmed. */
public record TailRequest(int partition) implements BinaryValue {
  static TailRequest readFrom(ByteBuffer buffer) {
    return new TailRequest(buffer.getInt());
  }

  @Override
  public int encodedBytes() {
    return Integer.BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer.putInt(partition);
  }
}
