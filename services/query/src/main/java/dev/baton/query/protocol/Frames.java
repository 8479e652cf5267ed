package dev.baton.query.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A list of byte strings, each preceded by its 32-bit length. */
public final class Frames {
  private Frames() {}

  public static byte[] joinFrames(List<byte[]> frames) {
    ByteBuffer buffer =
        ByteBuffer.allocate(frames.stream().mapToInt(frame -> Integer.BYTES + frame.length).sum());
    frames.forEach(frame -> buffer.putInt(frame.length).put(frame));
    return buffer.array();
  }

  public static List<byte[]> splitFrames(byte[] bytes) {
    List<byte[]> frames = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.hasRemaining()) {
      frames.add(new byte[buffer.getInt()]);
      buffer.get(frames.getLast());
    }
    return frames;
  }
}
