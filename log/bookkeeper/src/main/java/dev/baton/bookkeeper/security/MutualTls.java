package dev.baton.bookkeeper.security;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import javax.net.ssl.SSLEngine;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives bookies the mutual TLS of the other internal ports. BookKeeper's own factory needs Bouncy
 * Castle.
 */
public final class MutualTls implements SecurityHandlerFactory {
  private @Nullable SslContext context;

  @Override
  public String getHandlerName() {
    return "tls";
  }

  @Override
  public void init(NodeType type, AbstractConfiguration configuration, ByteBufAllocator allocator) {
    context = PeerSecurity.getTlsContext(configuration);
  }

  @Override
  public SslHandler newTLSHandler() {
    // Unlike that of newEngine, a handler's engine processes many TLS records in one call.
    SSLEngine engine = requireNonNull(context).newHandler(ByteBufAllocator.DEFAULT).engine();
    return new SslHandler(engine, /* startTls= */ true) {
      // Never completes: the bookie would report an error, because the token follows the handshake.
      @Override
      public Future<Channel> handshakeFuture() {
        return ImmediateEventExecutor.INSTANCE.newPromise();
      }
    };
  }

  @Override
  public SslHandler newTLSHandler(String host, int port) {
    return requireNonNull(context).newHandler(ByteBufAllocator.DEFAULT, host, port);
  }
}
