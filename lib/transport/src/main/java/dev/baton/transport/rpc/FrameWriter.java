package dev.baton.transport.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The send queue of a connection. Frames queued in one turn of the event loop share a write, and
 * only as many bytes are copied to direct memory as the socket takes. Owned by a network thread.
 */
final class FrameWriter {
  private static final int MAX_QUEUED_BYTES = Frame.MAX_PAYLOAD_BYTES;
  private static final int CHUNK_BYTES = 128 << 10;

  private final Deque<Frame> queue = new ArrayDeque<>();
  private @Nullable Channel channel;
  private long queuedBytes;
  private @Nullable Frame partialFrame;
  private int payloadOffset;
  private boolean isFlushScheduled;

  /** Writes a handshake frame, ahead of the queue. */
  static void sendHandshake(Channel channel, byte[] payload) {
    Frame frame = new Frame(Frame.HANDSHAKE, 0, payload);
    ByteBuf output = channel.alloc().ioBuffer(frame.sizeBytes());
    writeHeader(frame, output);
    channel.writeAndFlush(output.writeBytes(payload), channel.voidPromise());
  }

  /** Starts to send the queue. */
  void attachChannel(Channel authenticatedChannel) {
    channel = authenticatedChannel;
    scheduleFlush();
  }

  boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  void sendFrame(Frame frame) {
    queue.add(frame);
    queuedBytes += frame.sizeBytes();
    scheduleFlush();
  }

  /** Drops the frame of {@code callId}, unless part of it has been sent. */
  void cancelFrame(int callId) {
    for (Iterator<Frame> frames = queue.iterator(); frames.hasNext(); ) {
      Frame frame = frames.next();
      if (frame.callId() == callId) {
        frames.remove();
        queuedBytes -= frame.sizeBytes();
        return;
      }
    }
  }

  /** Must be called when the channel becomes writable. */
  void scheduleFlush() {
    Channel target = channel;
    if (target != null && !isFlushScheduled && queuedBytes > 0 && target.isWritable()) {
      isFlushScheduled = true;
      target.eventLoop().execute(() -> flushQueue(target));
    }
  }

  private void flushQueue(Channel target) {
    isFlushScheduled = false;
    try {
      int size = (int) Math.min(queuedBytes, CHUNK_BYTES);
      ByteBuf chunk = target.alloc().ioBuffer(size, size);
      fillChunk(chunk);
      queuedBytes -= chunk.readableBytes();
      target.writeAndFlush(chunk, target.voidPromise());
      scheduleFlush();
    } catch (Throwable failure) {
      // The event loop would only log it, and the queue would never be sent.
      target.pipeline().fireExceptionCaught(failure);
    }
  }

  private void fillChunk(ByteBuf chunk) {
    while (chunk.isWritable(partialFrame == null ? Frame.HEADER_BYTES : 1)) {
      Frame frame = partialFrame;
      if (frame == null) {
        frame = queue.remove();
        writeHeader(frame, chunk);
        payloadOffset = 0;
      }
      int length = Math.min(chunk.writableBytes(), frame.payload().length - payloadOffset);
      chunk.writeBytes(frame.payload(), payloadOffset, length);
      payloadOffset += length;
      partialFrame = payloadOffset < frame.payload().length ? frame : null;
    }
  }

  private static void writeHeader(Frame frame, ByteBuf output) {
    output.writeInt(frame.payload().length).writeByte(frame.type()).writeInt(frame.callId());
  }
}
