package dev.baton.replica.file;

import dev.baton.common.StoredFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The environments of a data file, sorted by ID. It is the only part of the file that stays in
 * memory, in its stored form of 32 bytes for each environment.
 */
final class EnvironmentDirectory {
  private static final StoredFormat FORMAT = new StoredFormat("BDIR", 1);
  private static final int ENTRY_BYTES = 32;

  /** Where an environment's index is, and the time bounds of all its blocks. */
  record Entry(
      int environmentId, long indexOffset, int indexLength, long minTimeNs, long maxTimeNs) {}

  private final ByteBuffer entries;

  EnvironmentDirectory(byte[] stored, String source) {
    entries = ByteBuffer.wrap(FORMAT.unwrapPayload(stored, source));
  }

  static byte[] encodeEntries(List<Entry> entries) {
    ByteBuffer output = ByteBuffer.allocate(entries.size() * ENTRY_BYTES);
    for (Entry entry : entries) {
      output
          .putInt(entry.environmentId)
          .putLong(entry.indexOffset)
          .putInt(entry.indexLength)
          .putLong(entry.minTimeNs)
          .putLong(entry.maxTimeNs);
    }
    return FORMAT.wrapPayload(output.array());
  }

  IntStream listEnvironmentIds() {
    return IntStream.range(0, countEntries()).map(this::getEnvironmentId);
  }

  /** Returns the size of an environment's blocks, addresses and index, or 0 if it has none. */
  long getSizeBytes(int environmentId) {
    int index = findIndex(environmentId);
    return index < 0 ? 0 : getEndOffset(index) - (index == 0 ? 0 : getEndOffset(index - 1));
  }

  @Nullable Entry findEntry(int environmentId) {
    int index = findIndex(environmentId);
    return index < 0 ? null : getEntry(index);
  }

  private int findIndex(int environmentId) {
    int index =
        BinarySearch.findFirstMatch(countEntries(), i -> getEnvironmentId(i) >= environmentId);
    return index < countEntries() && getEnvironmentId(index) == environmentId ? index : -1;
  }

  private long getEndOffset(int index) {
    Entry entry = getEntry(index);
    return entry.indexOffset + entry.indexLength;
  }

  Entry getEntry(int index) {
    ByteBuffer input = entries.slice(index * ENTRY_BYTES, ENTRY_BYTES);
    return new Entry(
        input.getInt(), input.getLong(), input.getInt(), input.getLong(), input.getLong());
  }

  private int countEntries() {
    return entries.capacity() / ENTRY_BYTES;
  }

  private int getEnvironmentId(int index) {
    return entries.getInt(index * ENTRY_BYTES);
  }
}
