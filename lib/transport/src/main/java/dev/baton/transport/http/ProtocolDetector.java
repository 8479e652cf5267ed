package dev.baton.transport.http;

import dev.baton.transport.ConnectionErrors;
import dev.baton.transport.ConnectionMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Selects the HTTP version from a connection's first bytes. An HTTP/2 client sends the preface both
 * after ALPN and with prior knowledge. An {@code Upgrade: h2c} header is ignored.
 */
final class ProtocolDetector extends ByteToMessageDecoder {
  static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int HTTP2_PREFACE_START = 0x50524920; // "PRI "

  private final ServerContext server;
  private int idleTickCount;

  ProtocolDetector(ServerContext server) {
    this.server = server;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ChannelPipeline pipeline = context.pipeline();
    ScheduledFuture<?> ticks =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> pipeline.fireUserEventTriggered(ConnectionEvent.TICK),
                server.timeouts().tickMs(),
                server.timeouts().tickMs(),
                TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> ticks.cancel(false));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    ConnectionMemory.Account account = ConnectionMemory.getAccount(context.channel());
    if (input.getInt(input.readerIndex()) == HTTP2_PREFACE_START) {
      context.pipeline().addLast(Http2Handler.create(server, account));
    } else {
      Http1Handler handler = new Http1Handler(server, account);
      HttpDecoderConfig limits =
          new HttpDecoderConfig()
              .setHeadersFactory(handler.meterFields(DefaultHttpHeadersFactory.headersFactory()))
              .setTrailersFactory(handler.meterFields(DefaultHttpHeadersFactory.trailersFactory()))
              .setMaxInitialLineLength(MAX_HEAD_BYTES)
              .setMaxHeaderSize(MAX_HEAD_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE);
      context.pipeline().addLast(new HttpServerCodec(limits), handler);
    }
    context.pipeline().remove(this);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ConnectionEvent type
        && type != ConnectionEvent.RECONNECT
        && (type == ConnectionEvent.DRAIN || ++idleTickCount > server.timeouts().maxIdleTicks())) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.closeConnection(context, cause);
  }
}
