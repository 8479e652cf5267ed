package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the notations of trace and span IDs that senders use in place of OTLP's. */
final class OtlpIds {
  static final int TRACE_ID_BYTES = 16;
  static final int SPAN_ID_BYTES = 8;

  /** What protobuf's generic JSON printers make of 8 or 16 bytes. */
  private static final Pattern BASE64_ID =
      Pattern.compile("[\\p{Alnum}+/]{11}=|[\\p{Alnum}+/]{22}==");

  private OtlpIds() {}

  /** Returns whether an ID is empty or all zeros, which means that there is none. */
  static boolean isAbsent(byte[] array, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (array[i] != 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Converts hexadecimal text or a 64-bit trace ID to {@code expectedLength} bytes. Returns null
   * for anything else.
   */
  static byte @Nullable [] convertBytes(byte[] array, int offset, int length, int expectedLength) {
    if (length == SPAN_ID_BYTES) {
      byte[] padded = new byte[expectedLength];
      System.arraycopy(array, offset, padded, expectedLength - length, length);
      return padded;
    }
    return length == 2 * expectedLength ? parseHex(array, offset, length) : null;
  }

  /** Returns the bytes of an ID in OTLP/JSON, or null if it is neither hexadecimal nor Base64. */
  static byte @Nullable [] parseText(byte[] text, int offset, int length) {
    byte[] id = length == 1 && text[offset] == '0' ? new byte[0] : parseHex(text, offset, length);
    if (id != null) {
      return id;
    }
    String encoded = new String(text, offset, length, ISO_8859_1);
    return BASE64_ID.matcher(encoded).matches() ? Base64.getDecoder().decode(encoded) : null;
  }

  private static byte @Nullable [] parseHex(byte[] text, int offset, int length) {
    if (length % 2 != 0) {
      return null;
    }
    byte[] id = new byte[length / 2];
    for (int i = 0; i < id.length; i++) {
      byte high = text[offset + 2 * i];
      byte low = text[offset + 2 * i + 1];
      if (!HexFormat.isHexDigit(high) || !HexFormat.isHexDigit(low)) {
        return null;
      }
      id[i] = (byte) ((HexFormat.fromHexDigit(high) << 4) | HexFormat.fromHexDigit(low));
    }
    return id;
  }
}
