package dev.baton.bookkeeper.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/** Entries in BookKeeper's format, whose payload depends only on the ledger and the offset. */
public final class TestEntries {
  private TestEntries() {}

  public static ByteBuf createEntry(long ledgerId, long offset, int payloadBytes) {
    return createEntry(ledgerId, offset, payloadBytes, offset);
  }

  public static ByteBuf createEntry(
      long ledgerId, long offset, int payloadBytes, long confirmedEnd) {
    ByteBuf entry =
        Unpooled.buffer(36 + payloadBytes)
            .writeLong(ledgerId)
            .writeLong(offset)
            .writeLong(confirmedEnd - 1)
            .writeLong(0);
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(ledgerId << 32 | offset).nextBytes(payload);
    CRC32C checksum = new CRC32C();
    checksum.update(entry.nioBuffer());
    checksum.update(payload);
    return entry.writeInt((int) checksum.getValue()).writeBytes(payload);
  }
}
