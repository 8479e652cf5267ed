package dev.baton.log.format;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import java.nio.ByteBuffer;

/**
 * The state of a partition after the record that carries the stamp.
 *
 * @param batchCount the number of batches so far, and so the index of the next batch
 * @param logTimeMs how long the partition has been writable, summed from its writers' monotonic
 *     clocks
 * @param recoveryStart a replay from here rebuilds the deduplication window
 */
public record RecordState(
    long sequence,
    long checksum,
    long batchCount,
    long logTimeMs,
    long wallClockMs,
    Position recoveryStart)
    implements BinaryValue {
  /** The state of an empty partition. */
  public static final RecordState INITIAL =
      new RecordState(0, 0, 0, 0, 0, Checkpoint.START.position());

  /** No epoch has this many batches. */
  private static final long BATCH_INDEXES_PER_EPOCH = 1L << 36;

  /**
   * Returns the state in which {@code epoch} continues from the abandoned {@code end}. Its batch
   * indexes are above all earlier ones, so every standby discards the IDs of the batches that were
   * lost.
   */
  public static RecordState afterGap(Checkpoint end, int epoch, Position recoveryStart) {
    return new RecordState(
        end.sequence(), end.checksum(), epoch * BATCH_INDEXES_PER_EPOCH, 0, 0, recoveryStart);
  }

  public static RecordState readFrom(ByteBuffer buffer) {
    return new RecordState(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        BinaryFields.readPosition(buffer));
  }

  public Checkpoint toCheckpoint(Position end) {
    return new Checkpoint(end, sequence, checksum);
  }

  @Override
  public int encodedBytes() {
    return 5 * Long.BYTES + BinaryFields.POSITION_BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer
        .putLong(sequence)
        .putLong(checksum)
        .putLong(batchCount)
        .putLong(logTimeMs)
        .putLong(wallClockMs);
    BinaryFields.writePosition(buffer, recoveryStart);
  }
}
