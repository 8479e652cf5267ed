package dev.baton.bookkeeper.storage;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * A ring of the journal's latest bytes, which serves both the writes to disk and the readers at the
 * tail. A position counts the bytes of all journal files. Not thread-safe.
 */
final class JournalBuffer {
  private interface RangeAction {
    void applyTo(int index, int length);
  }

  private final byte[] ring;
  private final long start;
  private long end;

  JournalBuffer(int capacityBytes, long start) {
    this.ring = new byte[capacityBytes];
    this.start = start;
    this.end = start;
  }

  long end() {
    return end;
  }

  boolean containsPosition(long position) {
    return position >= Math.max(start, end - ring.length);
  }

  /** Consumes the readable bytes of {@code source}. */
  void appendBytes(ByteBuf source) {
    int byteCount = source.readableBytes();
    visitRanges(end, byteCount, (index, length) -> source.readBytes(ring, index, length));
    end += byteCount;
  }

  /** Appends zeros up to the next multiple of {@code alignment}. */
  void appendPadding(int alignment) {
    int byteCount = (int) (JournalFormat.alignUp(end, alignment) - end);
    visitRanges(
        end, byteCount, (index, length) -> Arrays.fill(ring, index, index + length, (byte) 0));
    end += byteCount;
  }

  /** May run beside appends that do not overwrite the range. */
  void copyBytes(long position, int byteCount, ByteBuf target) {
    visitRanges(position, byteCount, (index, length) -> target.writeBytes(ring, index, length));
  }

  private void visitRanges(long position, int byteCount, RangeAction action) {
    int index = (int) (position % ring.length);
    int firstLength = Math.min(byteCount, ring.length - index);
    action.applyTo(index, firstLength);
    if (firstLength < byteCount) {
      action.applyTo(0, byteCount - firstLength);
    }
  }
}
