package dev.baton.ingest.otlp;

import dev.baton.ingest.decode.OutputBuffer;

/** Appends the values of protobuf wire format to {@code output}. */
record ProtoWriter(OutputBuffer output) {
  void writeBytes(byte[] bytes, int offset, int length) {
    writeVarint(length);
    output.write(bytes, offset, length);
  }

  void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      output.write((int) rest | 0x80);
    }
    output.write((int) rest);
  }

  void writeFixed(long value, int byteCount) {
    for (int i = 0; i < byteCount; i++) {
      output.write((int) (value >>> (8 * i)));
    }
  }
}
