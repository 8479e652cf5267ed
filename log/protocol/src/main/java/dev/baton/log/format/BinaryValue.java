package dev.baton.log.format;

import java.nio.ByteBuffer;

/** A value with a binary encoding whose size is known in advance. */
public interface BinaryValue {
  int encodedBytes();

  /** Writes exactly {@link #encodedBytes()} bytes. */
  void writeTo(ByteBuffer buffer);
}
