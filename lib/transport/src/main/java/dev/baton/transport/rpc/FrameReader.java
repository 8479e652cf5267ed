package dev.baton.transport.rpc;

import dev.baton.common.CorruptDataException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Copies received bytes once, into the payload arrays of frames. Owned by a network thread. */
final class FrameReader {
  private static final int MAX_HANDSHAKE_BYTES = 512;

  private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;
  private @Nullable Frame partialFrame;
  private int filledBytes;

  /** Lifts the size limit that applies until the peer has proved the cluster secret. */
  void allowLargeFrames() {
    maxPayloadBytes = Frame.MAX_PAYLOAD_BYTES;
  }

  /** Returns the next complete frame, or null after consuming all of {@code input}. */
  @Nullable Frame readFrame(ByteBuf input) {
    Frame frame = partialFrame;
    if (frame == null) {
      if (!fillArray(header.array(), input)) {
        return null;
      }
      int length = header.getInt(0);
      if (length < 0 || length > maxPayloadBytes) {
        throw new CorruptDataException(
            "frame length %d is outside 0 to %d".formatted(length, maxPayloadBytes));
      }
      frame = new Frame(header.get(4), header.getInt(5), new byte[length]);
    }
    boolean isComplete = fillArray(frame.payload(), input);
    partialFrame = isComplete ? null : frame;
    return isComplete ? frame : null;
  }

  private boolean fillArray(byte[] target, ByteBuf input) {
    int length = Math.min(input.readableBytes(), target.length - filledBytes);
    input.readBytes(target, filledBytes, length);
    filledBytes += length;
    if (filledBytes < target.length) {
      return false;
    }
    filledBytes = 0;
    return true;
  }
}
