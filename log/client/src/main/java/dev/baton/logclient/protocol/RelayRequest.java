package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/**
 * Asks an ingest node to call {@code methodName} on {@code target}, and to return the reply as it
 * is. The relay calls the target directly, so a request makes at most two hops.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RelayRequest(String target, String methodName, long timeoutMs, byte[] payload)
    implements BinaryValue {
  /** The relay itself answers this. */
  static final RelayRequest PING = new RelayRequest("", "", 0, new byte[0]);

  static RelayRequest readFrom(ByteBuffer buffer) {
    String target = BinaryFields.readString(buffer);
    String methodName = BinaryFields.readString(buffer);
    long timeoutMs = buffer.getLong();
    byte[] payload = new byte[buffer.remaining()];
    buffer.get(payload);
    return new RelayRequest(target, methodName, timeoutMs, payload);
  }

  boolean isPing() {
    return target.isEmpty();
  }

  @Override
  public int encodedBytes() {
    return BinaryFields.measureString(target)
        + BinaryFields.measureString(methodName)
        + Long.BYTES
        + payload.length;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    BinaryFields.writeString(buffer, target);
    BinaryFields.writeString(buffer, methodName);
    buffer.putLong(timeoutMs).put(payload);
  }
}
