package dev.baton.query.limits;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A buffer that reserves its bytes before it takes them. Not thread-safe. */
public final class MeteredOutput extends OutputStream {
  /** Writes a message. */
  @FunctionalInterface
  public interface Writer {
    void writeTo(OutputStream output) throws IOException;
  }

  private final ByteArrayBuilder segments = new ByteArrayBuilder();
  private final TaskMemory memory;

  private MeteredOutput(MemoryMeter reservation) {
    this.memory = new TaskMemory(reservation);
  }

  /** Returns what {@code writer} writes. The result stays counted in {@code reservation}. */
  public static byte[] collectBytes(MemoryMeter reservation, Writer writer) {
    MeteredOutput output = new MeteredOutput(reservation);
    try {
      writer.writeTo(output);
    } catch (IOException e) {
      // Jackson wraps the refusal of a reservation.
      throw e.getCause() instanceof RuntimeException wrapped
          ? wrapped
          : new UncheckedIOException(e);
    }
    reservation.addBytes(output.segments.size());
    byte[] bytes = output.segments.toByteArray();
    output.memory.releaseAll();
    return bytes;
  }

  @Override
  public void write(int value) {
    memory.addBytes(1);
    segments.write(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    memory.addBytes(length);
    segments.write(bytes, offset, length);
  }
}
