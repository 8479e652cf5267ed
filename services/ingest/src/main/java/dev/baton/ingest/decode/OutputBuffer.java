package dev.baton.ingest.decode;

import java.io.OutputStream;

/** A reusable byte array that grows on demand, up to a limit. */
public final class OutputBuffer extends OutputStream {
  private static final int MIN_CAPACITY = 4 << 10;

  private final String subject;
  private final int maxBytes;
  private byte[] array = new byte[MIN_CAPACITY];
  private int size;

  /** {@code subject} names the content in the error for more than {@code maxBytes}. */
  public OutputBuffer(String subject, int maxBytes) {
    this.subject = subject;
    this.maxBytes = maxBytes;
  }

  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public Slice toSlice() {
    return new Slice(array, 0, size);
  }

  /** Truncates the content, or extends it over bytes that were stored in {@link #array()}. */
  public void setSize(int size) {
    this.size = size;
  }

  /** Makes space for {@code byteCount} more bytes, or throws {@link SizeLimitException}. */
  public void reserveBytes(long byteCount) {
    if (byteCount > array.length - size) {
      growArray(size + byteCount);
    }
  }

  /** Enlarges the array by at least one byte, or throws {@link SizeLimitException}. */
  public void growArray(long preferredCapacity) {
    if (array.length >= maxBytes || preferredCapacity > maxBytes) {
      throw SizeLimitException.ofBatch(subject, maxBytes);
    }
    byte[] grown = new byte[Math.clamp(2L * array.length, (int) preferredCapacity, maxBytes)];
    System.arraycopy(array, 0, grown, 0, size);
    array = grown;
  }

  /** Removes the content, and frees the array if it exceeds {@code maxRetainedBytes}. */
  public void clearAndTrim(int maxRetainedBytes) {
    size = 0;
    if (array.length > maxRetainedBytes) {
      array = new byte[MIN_CAPACITY];
    }
  }

  @Override
  public void write(int value) {
    reserveBytes(1);
    array[size++] = (byte) value;
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    reserveBytes(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
  }
}
