package dev.baton.ingest.decode;

/** A range of a byte array that belongs to someone else. */
public record Slice(byte[] array, int offset, int length) {

  public int end() {
    return offset + length;
  }
}
