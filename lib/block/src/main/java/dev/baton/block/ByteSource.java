package dev.baton.block;

/** Random access to the bytes of one encoded block. */
@FunctionalInterface
public interface ByteSource {
  /** Copies {@code length} bytes at {@code offset} of the block to the start of {@code target}. */
  void readBytes(int offset, byte[] target, int length);
}
