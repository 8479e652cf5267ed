package dev.baton.logclient.protocol;

import dev.baton.log.Batch;
import dev.baton.log.format.BinaryFields;
import java.nio.ByteBuffer;

/**
 * A batch on its way to a writer.
 *
 * @param logTimeMs the latest log time that the sender has seen. The writer refuses an old value,
 *     so a request that a paused process delivers late cannot outlive the deduplication window.
 */
public record AppendRequest(
    MapCondition condition, int partition, SendOrder order, long logTimeMs, Batch batch)
    implements ProducerRequest {
  static AppendRequest readFrom(ByteBuffer buffer) {
    return new AppendRequest(
        MapCondition.readFrom(buffer),
        buffer.getInt(),
        SendOrder.readFrom(buffer),
        buffer.getLong(),
        BinaryFields.readBatch(buffer));
  }

  @Override
  public int encodedBytes() {
    return condition.encodedBytes()
        + Integer.BYTES
        + order.encodedBytes()
        + Long.BYTES
        + BinaryFields.measureBatch(batch);
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    condition.writeTo(buffer);
    order.writeTo(buffer.putInt(partition));
    BinaryFields.writeBatch(buffer.putLong(logTimeMs), batch);
  }
}
