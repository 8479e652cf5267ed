package dev.baton.query.protocol;

import java.io.IOException;
import java.io.OutputStream;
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

  public static void writeFrame(OutputStream output, byte[] frame) throws IOException {
    output.write(ByteBuffer.allocate(Integer.BYTES).putInt(frame.length).array());
    output.write(frame);
  }

  public static byte[] readFrame(ByteBuffer input) {
    byte[] frame = new byte[input.getInt()];
    input.get(frame);
    return frame;
  }

  public static List<byte[]> splitFrames(byte[] bytes) {
    List<byte[]> frames = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(bytes); input.hasRemaining(); ) {
      frames.add(readFrame(input));
    }
    return frames;
  }
}
