package dev.baton.bookkeeper.storage;

import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.common.StoredFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a journal file, which this package describes. */
final class JournalFormat {
  static final int FILE_BYTES = 64 << 20;
  static final int BLOCK_BYTES = 4096;
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(JournalFormat.class);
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

  /** Passes each entry of {@code file} with its position, up to the first that a crash has torn. */
  static void scanFile(Path file, ObjIntConsumer<ByteBuf> visitor) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    byte[] header = Arrays.copyOf(bytes, HEADER.length);
    if (Arrays.equals(header, new byte[HEADER.length])) {
      return;
    }
    HEADER_FORMAT.unwrapPayload(header, file.toString());
    ByteBuf content = Unpooled.wrappedBuffer(bytes);
    int position = createHeader().length;
    while (position + LENGTH_BYTES <= bytes.length) {
      int length = content.getInt(position);
      int start = position + LENGTH_BYTES;
      if (length == 0 && position % BLOCK_BYTES != 0) {
        position = (int) alignUp(position, BLOCK_BYTES);
      } else if (length > 0
          && length <= bytes.length - start
          && StoredEntry.isIntact(content.slice(start, length))) {
        visitor.accept(content.slice(start, length), start);
        position += measureFrame(length);
      } else {
        if (length != 0) {
          LOG.warn("Ignoring {} from byte {}, where an entry is torn", file, position);
        }
        return;
      }
    }
  }
}
