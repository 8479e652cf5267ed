package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.common.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * Converts aggregate state to and from bytes, with protobuf's encodings of numbers and no field
 * tags.
 */
public final class StateEncoding {
  private static final int BUFFER_BYTES = 256;

  /** Writes state to an output. */
  @FunctionalInterface
  public interface StateWriter {
    void writeState(CodedOutputStream output) throws IOException;
  }

  /** Reads what a {@link StateWriter} wrote. */
  @FunctionalInterface
  public interface StateReader {
    void readState(CodedInputStream input) throws IOException;
  }

  private StateEncoding() {}

  public static byte[] encodeState(StateWriter writer) {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    writeState(state, writer);
    return state.toByteArray();
  }

  public static void writeState(OutputStream target, StateWriter writer) {
    CodedOutputStream output = CodedOutputStream.newInstance(target, BUFFER_BYTES);
    try {
      writer.writeState(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void decodeState(byte[] state, StateReader reader) {
    decodeState(ByteBuffer.wrap(state), reader);
  }

  /** Calls {@code entryReader} until it has consumed {@code state}. */
  public static void decodeEntries(byte[] state, StateReader entryReader) {
    decodeState(
        state,
        input -> {
          while (!input.isAtEnd()) {
            entryReader.readState(input);
          }
        });
  }

  public static void decodeState(ByteBuffer state, StateReader reader) {
    try {
      reader.readState(CodedInputStream.newInstance(state));
    } catch (IOException e) {
      throw new CorruptDataException(
          "aggregate state of " + state.remaining() + " bytes is truncated", e);
    }
  }
}
