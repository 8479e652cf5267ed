package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** A growing buffer with the text and protobuf primitives of the encoders. Owned by one thread. */
final class ByteWriter {
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(UTF_8);
  private static final int WIRE_TYPE_FIXED64 = 1;
  private static final int WIRE_TYPE_LENGTH = 2;

  private byte[] bytes = new byte[1 << 16];
  private int size;

  void clear() {
    size = 0;
  }

  /** Reserves space for {@code byteCount} more bytes. No other method grows the buffer. */
  void reserveBytes(int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + byteCount));
    }
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  void writeTo(OutputStream target) throws IOException {
    target.write(bytes, 0, size);
  }

  void writeByte(int value) {
    bytes[size++] = (byte) value;
  }

  void writeBytes(byte[] source) {
    System.arraycopy(source, 0, bytes, size, source.length);
    size += source.length;
  }

  void writeAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      writeByte(text.charAt(i));
    }
  }

  void replaceLastByte(int value) {
    bytes[size - 1] = (byte) value;
  }

  /** Writes a non-negative {@code value}, padded with zeros to {@code minDigitCount}. */
  void writeDecimal(long value, int minDigitCount) {
    int digitCount = 1;
    for (long rest = value / 10; rest > 0; rest /= 10) {
      digitCount++;
    }
    digitCount = Math.max(digitCount, minDigitCount);
    long rest = value;
    for (int i = digitCount - 1; i >= 0; i--, rest /= 10) {
      bytes[size + i] = (byte) ('0' + rest % 10);
    }
    size += digitCount;
  }

  void writeDecimal(long value) {
    writeDecimal(value, 1);
  }

  void writeHex(long value, int digitCount) {
    for (int shift = 4 * (digitCount - 1); shift >= 0; shift -= 4) {
      writeByte(HEX_DIGITS[(int) (value >>> shift) & 0xf]);
    }
  }

  void writeVarintField(int fieldNumber, long value) {
    writeVarint((long) fieldNumber << 3);
    writeVarint(value);
  }

  void writeFixed64Field(int fieldNumber, long value) {
    writeByte((fieldNumber << 3) | WIRE_TYPE_FIXED64);
    writeBigEndian(Long.reverseBytes(value));
  }

  void writeBigEndian(long value) {
    for (int shift = 56; shift >= 0; shift -= 8) {
      writeByte((int) (value >>> shift));
    }
  }

  void writeBytesField(int fieldNumber, byte[] value) {
    int start = beginField(fieldNumber);
    writeBytes(value);
    endField(start);
  }

  /**
   * Starts a length-delimited field with a number below 16, and returns the argument of {@link
   * #endField}.
   */
  int beginField(int fieldNumber) {
    writeByte((fieldNumber << 3) | WIRE_TYPE_LENGTH);
    return ++size;
  }

  /** Fills in the length. One byte was reserved for it, so longer contents move. */
  void endField(int start) {
    int length = size - start;
    if (length >= 0x80) {
      System.arraycopy(
          bytes, start, bytes, start + (31 - Integer.numberOfLeadingZeros(length)) / 7, length);
    }
    size = start - 1;
    writeVarint(length);
    size += length;
  }

  private void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      writeByte((int) rest | 0x80);
    }
    writeByte((int) rest);
  }
}
