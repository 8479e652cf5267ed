package dev.baton.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The envelope of a small stored value: four magic bytes, a 16-bit version, the payload, and a
 * CRC-32C of all that precedes it. Integers are big-endian.
 */
public record StoredFormat(String magic, int version) {
  private static final int MAGIC_BYTES = 4;
  private static final int HEADER_BYTES = MAGIC_BYTES + Short.BYTES;

  /** Returns {@code payload} inside the envelope. */
  public byte[] wrapPayload(byte[] payload) {
    byte[] stored = new byte[HEADER_BYTES + payload.length + Integer.BYTES];
    ByteBuffer buffer =
        ByteBuffer.wrap(stored)
            .put(magic.getBytes(UTF_8), 0, MAGIC_BYTES)
            .putShort((short) version)
            .put(payload);
    buffer.putInt(computeChecksum(stored));
    return stored;
  }

  /**
   * Returns the payload of this or an earlier version. Otherwise throws {@link
   * CorruptDataException} or {@link UnsupportedVersionException}, which name {@code source}.
   */
  public byte[] unwrapPayload(byte[] stored, String source) {
    int payloadEnd = stored.length - Integer.BYTES;
    if (payloadEnd < HEADER_BYTES || !new String(stored, 0, MAGIC_BYTES, UTF_8).equals(magic)) {
      throw new CorruptDataException(source + " is not in format " + magic);
    }
    ByteBuffer buffer = ByteBuffer.wrap(stored);
    if (buffer.getInt(payloadEnd) != computeChecksum(stored)) {
      throw new CorruptDataException(source + " fails its checksum");
    }
    if (readVersion(stored) > version) {
      throw new UnsupportedVersionException(source, magic + " version " + readVersion(stored));
    }
    return Arrays.copyOfRange(stored, HEADER_BYTES, payloadEnd);
  }

  /** Returns the version of an envelope that {@link #unwrapPayload} accepts. */
  public static int readVersion(byte[] stored) {
    return Short.toUnsignedInt(ByteBuffer.wrap(stored).getShort(MAGIC_BYTES));
  }

  private static int computeChecksum(byte[] stored) {
    CRC32C checksum = new CRC32C();
    checksum.update(stored, 0, stored.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
