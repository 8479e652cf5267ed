package dev.baton.bookkeeper.storage;

import static dev.baton.bookkeeper.storage.JournalFormat.BLOCK_BYTES;
import static dev.baton.bookkeeper.storage.JournalFormat.LENGTH_BYTES;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.client.StoredEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds every intact entry of a journal file, also after invalid or unreadable bytes. */
final class JournalScan {
  /** Above any real offset. It spares the search through invalid bytes most checksums. */
  private static final long MAX_OFFSET = 1L << 40;

  private final Path path;
  private final EntryIndex entries = new EntryIndex();
  private final JournalFile file;
  private @Nullable String defect;
  private int defectEnd;
  private boolean hasReadError;

  /** The runs of invalid bytes that an entry follows. Each has held at least one entry. */
  private int invalidRunCount;

  /** The offsets that the ledgers skip across those runs. */
  private long skippedOffsetCount;

  /**
   * @param mayEndInsideFrame whether an inventory exposes a truncation, so that a last frame that
   *     the file's end cuts off is no defect
   */
  JournalScan(Path directory, JournalFileName name, boolean mayEndInsideFrame) throws IOException {
    path = name.resolveJournal(directory);
    file = entries.addFile(name);
    byte[] bytes = readBlocks();
    if (bytes.length > 0 && !JournalFormat.hasHeader(bytes, path)) {
      noteDefect("an invalid header", 0);
    }
    scanFrames(Unpooled.wrappedBuffer(bytes), mayEndInsideFrame);
  }

  List<IndexFile.Run> listRuns() {
    return entries.exportRuns(file);
  }

  boolean hasReadError() {
    return hasReadError;
  }

  /** Describes the first bytes that are neither an entry nor padding. */
  Optional<String> findDefect() {
    return Optional.ofNullable(defect);
  }

  /**
   * Returns the position below which the {@code missingCount} fsynced entries that the file lacks
   * have been. It is the largest possible one unless the invalid bytes account for all of them.
   */
  int findLossEnd(int missingCount) {
    return missingCount <= Math.max(invalidRunCount, skippedOffsetCount)
        ? defectEnd
        : Integer.MAX_VALUE;
  }

  /** Leaves zeros in place of each block that cannot be read. */
  private byte[] readBlocks() throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      byte[] bytes = new byte[(int) Math.min(channel.size(), JournalFormat.FILE_BYTES)];
      for (int position = 0; position < bytes.length; position += BLOCK_BYTES) {
        int byteCount = Math.min(BLOCK_BYTES, bytes.length - position);
        try {
          channel.read(ByteBuffer.wrap(bytes, position, byteCount), position);
        } catch (IOException e) {
          noteDefect("a read error (" + e.getMessage() + ")", position);
          defectEnd = position + byteCount;
          hasReadError = true;
        }
      }
      return bytes;
    }
  }

  private void scanFrames(ByteBuf content, boolean mayEndInsideFrame) {
    int previousEnd = JournalFormat.createHeader().length;
    int invalidPosition = -1;
    int position = previousEnd;
    Set<Long> ledgerIdsSinceDefect = new HashSet<>();
    while (position + LENGTH_BYTES <= content.capacity()) {
      ByteBuf entry = findEntry(content, position);
      if (entry == null) {
        if (invalidPosition < 0 && content.getInt(position) != 0) {
          invalidPosition = position;
        }
        position += LENGTH_BYTES;
        continue;
      }
      if (position != previousEnd
          && (invalidPosition >= 0
              || position != JournalFormat.alignUp(previousEnd, BLOCK_BYTES))) {
        noteDefect("invalid bytes between entries", previousEnd);
        defectEnd = Math.max(defectEnd, position);
        invalidRunCount++;
        invalidPosition = -1;
        ledgerIdsSinceDefect.clear();
      }
      if (ledgerIdsSinceDefect.add(StoredEntry.getLedgerId(entry))) {
        countSkippedOffsets(entry);
      }
      entries.addEntry(
          file.name,
          StoredEntry.getLedgerId(entry),
          StoredEntry.getOffset(entry),
          new EntryRun.Location(position + LENGTH_BYTES, entry.readableBytes()));
      position += JournalFormat.measureFrame(entry.readableBytes());
      previousEnd = position;
    }
    if (invalidPosition >= 0 && !(mayEndInsideFrame && isCutOff(content, invalidPosition))) {
      noteDefect("an invalid last entry", invalidPosition);
      defectEnd = Integer.MAX_VALUE;
    }
  }

  private void countSkippedOffsets(ByteBuf entry) {
    long lastOffset = entries.getLastOffset(StoredEntry.getLedgerId(entry));
    if (lastOffset >= 0) {
      skippedOffsetCount += Math.max(0, StoredEntry.getOffset(entry) - lastOffset - 1);
    }
  }

  private static boolean isCutOff(ByteBuf content, int position) {
    return content.getInt(position) > content.capacity() - position - LENGTH_BYTES;
  }

  private static @Nullable ByteBuf findEntry(ByteBuf content, int position) {
    int length = content.getInt(position);
    if (length < StoredEntry.HEADER_BYTES
        || length > BookieConnections.MAX_FRAME_BYTES
        || isCutOff(content, position)) {
      return null;
    }
    ByteBuf entry = content.slice(position + LENGTH_BYTES, length);
    boolean isPlausible =
        Long.compareUnsigned(StoredEntry.getOffset(entry), MAX_OFFSET) < 0
            && Long.compareUnsigned(StoredEntry.getConfirmedEnd(entry), MAX_OFFSET) < 0;
    return isPlausible && StoredEntry.isIntact(entry) ? entry : null;
  }

  private void noteDefect(String description, int position) {
    if (defect == null) {
      defect = "%s has %s at byte %d".formatted(path, description, position);
    }
  }
}
