package dev.baton.log.format;

import dev.baton.log.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The IDs of consecutive batches of a partition.
 *
 * @param firstIndex the number of batches before the first one
 * @param logTimeMs no batch of the run was appended after this log time
 * @param words the high and the low word of each ID
 * @param endSequences the sequence after each batch, or {@link #UNKNOWN_SEQUENCE}; empty in the
 *     format of feature levels 1 and 2
 */
public record IdRun(long firstIndex, long logTimeMs, long[] words, long[] endSequences)
    implements BinaryValue {
  public static final long UNKNOWN_SEQUENCE = 0;

  /** Bounds the encoding of one ID and its sequence. */
  public static final int MAX_BYTES_PER_ID = BinaryFields.BATCH_ID_BYTES + 10;

  public IdRun(long firstIndex, long logTimeMs, long[] words) {
    this(firstIndex, logTimeMs, words, new long[0]);
  }

  /** Returns the run of {@code batches}, which are the last ones that {@code stamp} counts. */
  static IdRun fromBatches(List<Batch> batches, RecordState stamp) {
    long[] words = new long[2 * batches.size()];
    long[] endSequences = new long[batches.size()];
    long sequence = stamp.sequence();
    for (int i = batches.size() - 1; i >= 0; i--) {
      words[2 * i] = batches.get(i).id().high();
      words[2 * i + 1] = batches.get(i).id().low();
      endSequences[i] = sequence;
      sequence -= batches.get(i).eventCount();
    }
    return new IdRun(stamp.batchCount() - batches.size(), stamp.logTimeMs(), words, endSequences);
  }

  public static IdRun readFrom(ByteBuffer buffer) {
    long firstIndex = buffer.getLong();
    long logTimeMs = buffer.getLong();
    int signedCount = buffer.getInt();
    long[] words = new long[2 * Math.abs(signedCount)];
    buffer.asLongBuffer().get(words);
    buffer.position(buffer.position() + words.length * Long.BYTES);
    long[] endSequences = new long[Math.max(0, -signedCount)];
    long previous = UNKNOWN_SEQUENCE;
    for (int i = 0; i < endSequences.length; i++) {
      long difference = BinaryFields.readVarint(buffer);
      previous += difference;
      endSequences[i] = difference == 0 ? UNKNOWN_SEQUENCE : previous;
    }
    return new IdRun(firstIndex, logTimeMs, words, endSequences);
  }

  /**
   * Returns each ID whose end sequence is strictly between the bounds once, in log order. A run may
   * span IDs that only another has, because its replica skipped ahead by a copy.
   */
  public static List<IdRun> mergeBySequence(
      List<IdRun> runs, long lowerSequence, long upperSequence, long logTimeMs) {
    long[] sequences =
        runs.stream()
            .flatMapToLong(run -> Arrays.stream(run.endSequences()))
            .filter(sequence -> sequence > lowerSequence && sequence < upperSequence)
            .sorted()
            .distinct()
            .toArray();
    long[] words = new long[2 * sequences.length];
    for (IdRun run : runs) {
      for (int offset = 0; offset < run.idCount(); offset++) {
        int index = Arrays.binarySearch(sequences, run.getEndSequence(offset));
        if (index >= 0) {
          System.arraycopy(run.words(), 2 * offset, words, 2 * index, 2);
        }
      }
    }
    return sequences.length == 0 ? List.of() : List.of(new IdRun(0, logTimeMs, words, sequences));
  }

  public int idCount() {
    return words.length / 2;
  }

  public long endIndex() {
    return firstIndex + idCount();
  }

  boolean hasSequences() {
    return endSequences.length > 0;
  }

  /** {@code offset} counts from the start of the run. */
  public long getEndSequence(int offset) {
    return hasSequences() ? endSequences[offset] : UNKNOWN_SEQUENCE;
  }

  /** Returns the IDs at the offsets that {@code isSelected} accepts, as a new run. */
  public IdRun selectIds(IntPredicate isSelected, long newFirstIndex, long newLogTimeMs) {
    int[] offsets = IntStream.range(0, idCount()).filter(isSelected).toArray();
    long[] selectedWords = new long[2 * offsets.length];
    Arrays.setAll(selectedWords, i -> words[2 * offsets[i / 2] + i % 2]);
    return new IdRun(
        newFirstIndex,
        newLogTimeMs,
        selectedWords,
        Arrays.stream(offsets).mapToLong(this::getEndSequence).toArray());
  }

  @Override
  public int encodedBytes() {
    int byteCount = Integer.BYTES + (2 + words.length) * Long.BYTES;
    for (long difference : computeDifferences()) {
      byteCount += BinaryFields.measureVarint(difference);
    }
    return byteCount;
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    buffer.putLong(firstIndex).putLong(logTimeMs).putInt(hasSequences() ? -idCount() : idCount());
    buffer.asLongBuffer().put(words);
    buffer.position(buffer.position() + words.length * Long.BYTES);
    for (long difference : computeDifferences()) {
      BinaryFields.writeVarint(buffer, difference);
    }
  }

  /** Returns each sequence minus the known one before it, or 0 if it is unknown. */
  private long[] computeDifferences() {
    long[] differences = new long[endSequences.length];
    long previous = UNKNOWN_SEQUENCE;
    for (int i = 0; i < differences.length; i++) {
      differences[i] = Math.max(0, endSequences[i] - previous);
      previous += differences[i];
    }
    return differences;
  }
}
