package dev.baton.transport.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** What both ends of an RPC connection share. Owned by the connection's network thread. */
abstract class FrameHandler extends ChannelInboundHandlerAdapter {
  final FrameWriter writer = new FrameWriter();
  private final FrameReader reader = new FrameReader();
  private boolean isAuthenticated;

  /** Called for every read, also one that completes no frame. */
  abstract void onBytesReceived(Channel channel);

  abstract void onHandshake(Channel channel, byte[] payload);

  abstract void onFrame(Channel channel, Frame frame);

  final void markAuthenticated(Channel channel) {
    isAuthenticated = true;
    reader.allowLargeFrames();
    writer.attachChannel(channel);
  }

  final boolean isAuthenticated() {
    return isAuthenticated;
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    Channel channel = context.channel();
    try {
      onBytesReceived(channel);
      Frame frame;
      while (channel.isOpen() && (frame = reader.readFrame(input)) != null) {
        if (isAuthenticated) {
          onFrame(channel, frame);
        } else {
          onHandshake(channel, frame.payload());
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    writer.scheduleFlush();
  }
}
