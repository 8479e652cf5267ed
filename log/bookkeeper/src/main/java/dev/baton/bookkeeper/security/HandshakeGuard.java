package dev.baton.bookkeeper.security;

import dev.baton.transport.ConnectionErrors;
import dev.baton.transport.ConnectionMemory;
import dev.baton.transport.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/**
 * Limits the bytes, the frames and the time of a bookie's connection until its peer has
 * authenticated, and then removes itself. BookKeeper buffers whole frames before it authenticates.
 * Owned by the connection's network thread.
 */
public final class HandshakeGuard extends ChannelInboundHandlerAdapter {
  /** Covers a TLS handshake with a chain of certificates. */
  private static final int MAX_HANDSHAKE_BYTES = 64 << 10;

  /** The TLS upgrade and the token. */
  private static final int MAX_REQUEST_COUNT = 2;

  private static final String AUTHENTICATION_HANDLER = "bookieAuthHandler";

  /** BookKeeper does not tell its authentication plugin the channel that it reads. */
  private static final ScopedValue<ConnectionMemory.Account> READING_ACCOUNT =
      ScopedValue.newInstance();

  private final ConnectionMemory.Account account;
  private final RequestFilter requestFilter = new RequestFilter();
  private long receivedBytes;

  private HandshakeGuard(ConnectionMemory.Account account) {
    this.account = account;
  }

  /** Guards all connections of {@code server}, which must not have started. */
  public static void guardServer(BookieServer server) {
    ConnectionMemory memory = new ConnectionMemory();
    // The server adds each new channel to this group before the first read, and has no other hook.
    ChannelGroup channels =
        new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true) {
          @Override
          public boolean add(Channel channel) {
            channel.pipeline().addFirst(new HandshakeGuard(memory.openAccount(channel)));
            return super.add(channel);
          }
        };
    try {
      FieldUtils.writeField(
          FieldUtils.readField(server, "nettyServer", true), "allChannels", channels, true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot replace BookieNettyServer.allChannels", e);
    }
  }

  /** Lifts the limits of the connection that the calling thread is reading. */
  static void admitCurrentConnection() {
    if (READING_ACCOUNT.isBound()) {
      READING_ACCOUNT.get().markAuthenticated();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(AUTHENTICATION_HANDLER, null, requestFilter);
    Future<?> timeout =
        context
            .executor()
            .schedule(
                () -> {
                  if (!account.isAuthenticated()) {
                    context.close();
                  }
                },
                TlsContexts.HANDSHAKE_TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
    context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receivedBytes += ((ByteBuf) message).readableBytes();
    // Clients send large requests right after the token, so the check follows the decoding.
    ScopedValue.where(READING_ACCOUNT, account).run(() -> context.fireChannelRead(message));
    if (account.isAuthenticated()) {
      context.pipeline().remove(requestFilter).remove(this);
    } else if (receivedBytes > MAX_HANDSHAKE_BYTES) {
      context.close();
    }
  }

  /** BookKeeper answers any number of refused requests, and never releases a refused entry. */
  private final class RequestFilter extends ChannelInboundHandlerAdapter {
    private int requestCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object request)
        throws ReflectiveOperationException {
      if (!account.isAuthenticated() && request instanceof BookieProtocol.ParsedAddRequest add) {
        MethodUtils.invokeMethod(add, true, "release");
        context.close();
      } else if (!account.isAuthenticated() && ++requestCount > MAX_REQUEST_COUNT) {
        context.close();
      } else {
        context.fireChannelRead(request);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ConnectionErrors.closeConnection(context, cause);
    }
  }
}
