package dev.baton.bookkeeper.storage;

import dev.baton.common.DurableFiles;
import dev.baton.common.StoredFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and writes the index of a complete journal file, which this package describes. */
final class IndexFile {
  /** The stored form of an {@link EntryRun}. */
  record Run(long ledgerId, long firstOffset, ByteBuffer locations) {
    int entryCount() {
      return locations.limit() / EntryRun.Location.BYTES;
    }
  }

  private static final StoredFormat FORMAT = new StoredFormat("BJIX", 1);
  private static final int RUN_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private IndexFile() {}

  static void writeRuns(Path file, List<Run> runs) throws IOException {
    byte[] payload =
        new byte[runs.stream().mapToInt(run -> RUN_HEADER_BYTES + run.locations().limit()).sum()];
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    for (Run run : runs) {
      buffer
          .putLong(run.ledgerId())
          .putLong(run.firstOffset())
          .putInt(run.entryCount())
          .put(run.locations().duplicate());
    }
    DurableFiles.replaceFile(file, FORMAT.wrapPayload(payload));
  }

  /** Throws {@link CorruptDataException} if the file is damaged. */
  static List<Run> readRuns(Path file) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.wrap(FORMAT.unwrapPayload(Files.readAllBytes(file), file.toString()));
    List<Run> runs = new ArrayList<>();
    while (buffer.hasRemaining()) {
      long ledgerId = buffer.getLong();
      long firstOffset = buffer.getLong();
      int byteCount = buffer.getInt() * EntryRun.Location.BYTES;
      runs.add(new Run(ledgerId, firstOffset, buffer.slice(buffer.position(), byteCount)));
      buffer.position(buffer.position() + byteCount);
    }
    return runs;
  }
}
