package dev.baton.jobs.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.common.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Converts between byte arrays and streams of variable-length integers. */
final class Varints {
  interface Transfer<S> {
    void apply(S stream) throws IOException;
  }

  private static final int BUFFER_BYTES = 256;

  private Varints() {}

  static byte[] writeBytes(Transfer<CodedOutputStream> writeAll) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    try {
      writeAll.apply(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Calls {@code readEntry} until it has consumed {@code bytes}. */
  static void readEntries(byte[] bytes, Transfer<CodedInputStream> readEntry) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      while (!input.isAtEnd()) {
        readEntry.apply(input);
      }
    } catch (IOException e) {
      throw new CorruptDataException("a job record has a truncated tally", e);
    }
  }
}
