package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;

/**
 * A request's position among those that one process sends for one partition.
 *
 * @param senderId random for each process
 * @param requestNumber rises by one with each request, resends included
 * @param isPipelined whether an earlier batch of the sender was unacked at the time
 */
public record SendOrder(long senderId, long requestNumber, boolean isPipelined)
    implements BinaryValue {
  static SendOrder readFrom(ByteBuffer buffer) {
    return new SendOrder(buffer.getLong(), buffer.getLong(), BinaryFields.readBoolean(buffer));
  }

  @Override
  public int encodedBytes() {
    return 2 * Long.BYTES + 1;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    BinaryFields.writeBoolean(buffer.putLong(senderId).putLong(requestNumber), isPipelined);
  }
}
