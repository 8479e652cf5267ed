package dev.baton.kafka.repair;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Verifies the offset indexes of a log that Kafka has open. A start rebuilds them in any case. */
final class OffsetIndexes {
  private static final int ENTRY_BYTES = 8;

  private OffsetIndexes() {}

  static Optional<String> findDamage(LogDirectory directory) {
    try {
      for (Path segment : directory.listSegments()) {
        Path index =
            segment.resolveSibling(segment.getFileName().toString().replace(".log", ".index"));
        if (Files.exists(index) && !isValid(index, segment)) {
          return Optional.of(index.getFileName() + " is invalid");
        }
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("an index is unreadable: " + e);
    }
  }

  /** A read scans forward from an entry, which must therefore point at a batch at or before it. */
  private static boolean isValid(Path index, Path segment) throws IOException {
    long baseOffset = LogDirectory.parseOffset(segment);
    ByteBuffer header = ByteBuffer.allocate(Records.HEADER_SIZE_UP_TO_MAGIC);
    try (DataInputStream entries =
            new DataInputStream(new BufferedInputStream(Files.newInputStream(index)));
        FileChannel batches = FileChannel.open(segment)) {
      for (long remaining = Files.size(index) / ENTRY_BYTES; remaining > 0; remaining--) {
        long offset = baseOffset + entries.readInt();
        int position = entries.readInt();
        if (position == 0 && offset == baseOffset) {
          // The rest is preallocated.
          break;
        }
        if (position < 0
            || batches.read(header.clear(), position) < header.capacity()
            || header.get(Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2
            || header.getLong(0) < baseOffset
            || header.getLong(0) > offset) {
          return false;
        }
      }
      return true;
    }
  }
}
