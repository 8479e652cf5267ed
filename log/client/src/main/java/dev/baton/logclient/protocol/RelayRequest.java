package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/**
 * Asks an ingest node to call {@code methodName} on {@code target}, and to return the reply as it
 * is.
 *
 * @param isLastRelay otherwise the node may use the relay through which it reaches the target
 *     itself
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RelayRequest(
    String target, String methodName, long timeoutMs, boolean isLastRelay, byte[] payload)
    implements BinaryValue {
  /** The relay itself answers this. */
  static final RelayRequest PING = new RelayRequest("", "", 0, true, new byte[0]);

  static RelayRequest readFrom(ByteBuffer buffer) {
    String target = BinaryFields.readString(buffer);
    String methodName = BinaryFields.readString(buffer);
    long timeoutMs = buffer.getLong();
    boolean isLastRelay = BinaryFields.readBoolean(buffer);
    byte[] payload = new byte[buffer.remaining()];
    buffer.get(payload);
    return new RelayRequest(target, methodName, timeoutMs, isLastRelay, payload);
  }

  boolean isPing() {
    return target.isEmpty();
  }

  @Override
  public int encodedBytes() {
    return BinaryFields.measureString(target)
        + BinaryFields.measureString(methodName)
        + Long.BYTES
        + 1
        + payload.length;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    BinaryFields.writeString(buffer, target);
    BinaryFields.writeString(buffer, methodName);
    BinaryFields.writeBoolean(buffer.putLong(timeoutMs), isLastRelay);
    buffer.put(payload);
  }
}
