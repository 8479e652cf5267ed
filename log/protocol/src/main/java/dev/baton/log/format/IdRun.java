package dev.baton.log.format;

import dev.baton.log.Batch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The IDs of consecutive batches of a partition.
 *
 * @param firstIndex the number of batches before the first one
 * @param logTimeMs no batch of the run was appended after this log time
 * @param words the high and the low word of each ID
 */
public record IdRun(long firstIndex, long logTimeMs, long[] words) implements BinaryValue {
  /** Returns the run of {@code batches}, which are the last ones that {@code stamp} counts. */
  static IdRun fromBatches(List<Batch> batches, RecordState stamp) {
    long[] words = new long[2 * batches.size()];
    for (int i = 0; i < batches.size(); i++) {
      words[2 * i] = batches.get(i).id().high();
      words[2 * i + 1] = batches.get(i).id().low();
    }
    return new IdRun(stamp.batchCount() - batches.size(), stamp.logTimeMs(), words);
  }

  public static IdRun readFrom(ByteBuffer buffer) {
    IdRun run = new IdRun(buffer.getLong(), buffer.getLong(), new long[2 * buffer.getInt()]);
    buffer.asLongBuffer().get(run.words);
    buffer.position(buffer.position() + run.words.length * Long.BYTES);
    return run;
  }

  public int idCount() {
    return words.length / 2;
  }

  public long endIndex() {
    return firstIndex + idCount();
  }

  @Override
  public int encodedBytes() {
    return Integer.BYTES + (2 + words.length) * Long.BYTES;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(firstIndex).putLong(logTimeMs).putInt(idCount());
    buffer.asLongBuffer().put(words);
    buffer.position(buffer.position() + words.length * Long.BYTES);
  }
}
