package dev.baton.log.format;

import java.nio.ByteBuffer;

/**
 * The state of one environment in a prefix of a partition. No field ever decreases, so entries may
 * be merged in any order, and more than once.
 *
 * @param batchCount the partition's batch count when the entry last changed
 * @param mapVersion the fence: batches that were routed by a lower version are refused
 * @param byteCount the sum of the payload lengths
 */
public record EnvironmentEntry(
    int environmentId, long batchCount, long mapVersion, long eventCount, long byteCount)
    implements BinaryValue {
  public static final int ENCODED_BYTES = Integer.BYTES + 4 * Long.BYTES;

  public static EnvironmentEntry readFrom(ByteBuffer buffer) {
    return new EnvironmentEntry(
        buffer.getInt(), buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public EnvironmentEntry withBatchCount(long newBatchCount) {
    return new EnvironmentEntry(environmentId, newBatchCount, mapVersion, eventCount, byteCount);
  }

  /** Returns whether this entry belongs to a longer prefix than {@code other}. */
  public boolean isNewerThan(EnvironmentEntry other) {
    return batchCount != other.batchCount
        ? batchCount > other.batchCount
        : mapVersion > other.mapVersion;
  }

  @Override
  public int encodedBytes() {
    return ENCODED_BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer
        .putInt(environmentId)
        .putLong(batchCount)
        .putLong(mapVersion)
        .putLong(eventCount)
        .putLong(byteCount);
  }
}
