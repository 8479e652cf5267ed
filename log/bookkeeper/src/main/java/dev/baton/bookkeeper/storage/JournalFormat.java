package dev.baton.bookkeeper.storage;

import dev.baton.common.CorruptDataException;
import dev.baton.common.StoredFormat;
import java.nio.file.Path;
import java.util.Arrays;

/** The layout of a journal file, which this package describes. */
final class JournalFormat {
  static final int FILE_BYTES = 64 << 20;
  static final int BLOCK_BYTES = 4096;
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final StoredFormat HEADER_FORMAT = new StoredFormat("BJNL", 1);
  private static final byte[] HEADER = HEADER_FORMAT.wrapPayload(new byte[0]);

  private JournalFormat() {}

  /** Returns the bytes that precede a file's first frame. */
  static byte[] createHeader() {
    return Arrays.copyOf(HEADER, (int) alignUp(HEADER.length, LENGTH_BYTES));
  }

  static long alignUp(long position, int alignment) {
    return Math.ceilDiv(position, alignment) * alignment;
  }

  static int measureFrame(int entryBytes) {
    return LENGTH_BYTES + (int) alignUp(entryBytes, LENGTH_BYTES);
  }

  /** Returns whether {@code content} starts with an intact header; throws if that is too new. */
  static boolean hasHeader(byte[] content, Path file) {
    try {
      HEADER_FORMAT.unwrapPayload(Arrays.copyOf(content, HEADER.length), file.toString());
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }
}
