package dev.baton.log;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.zip.CRC32C;

/** The order-sensitive checksum of a partition's batches, independent of records and epochs. */
public final class RunningChecksum {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private RunningChecksum() {}

  /** Returns the checksum of the prefix that has {@code checksum}, followed by {@code batch}. */
  public static long extendChecksum(long checksum, Batch batch) {
    CRC32C payloadCrc = new CRC32C();
    payloadCrc.update(batch.payload());
    return HASHER.hashLongLongLongToLong(
        HASHER.hashLongLongLongToLong(checksum, batch.id().high(), batch.id().low()),
        ((long) batch.environmentId() << 32) | batch.eventCount(),
        ((long) batch.payload().length << 32) | payloadCrc.getValue());
  }
}
