package dev.baton.replica.file;

import dev.baton.block.BlockHeader;
import dev.baton.common.StoredFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Where a block and its addresses, which follow it, are in a data file. */
record IndexEntry(
    long offset, int length, int addressLength, long endSequence, BlockHeader header) {
  private static final StoredFormat FORMAT = new StoredFormat("BIDX", 1);
  static final int BYTES = 48;

  /** Returns the space that the block, its addresses and this entry take. */
  long sizeBytes() {
    return (long) length + addressLength + BYTES;
  }

  static byte[] encodeIndex(List<IndexEntry> entries) {
    ByteBuffer output = ByteBuffer.allocate(entries.size() * BYTES);
    for (IndexEntry entry : entries) {
      output
          .putLong(entry.offset)
          .putInt(entry.length)
          .putInt(entry.addressLength)
          .putLong(entry.endSequence);
      BlockHeader header = entry.header;
      output
          .putInt(header.rowCount())
          .putLong(header.minTimeNs())
          .putLong(header.maxTimeNs())
          .putInt(header.decodedBytes());
    }
    return FORMAT.wrapPayload(output.array());
  }

  static List<IndexEntry> parseIndex(byte[] stored, String source) {
    ByteBuffer input = ByteBuffer.wrap(FORMAT.unwrapPayload(stored, source));
    List<IndexEntry> entries = new ArrayList<>(input.remaining() / BYTES);
    while (input.hasRemaining()) {
      entries.add(
          new IndexEntry(
              input.getLong(),
              input.getInt(),
              input.getInt(),
              input.getLong(),
              new BlockHeader(input.getInt(), input.getLong(), input.getLong(), input.getInt())));
    }
    return entries;
  }
}
