package dev.baton.bench.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.URI;

/** How Netty reaches the node at {@code url}. */
record NodeAddress(URI url) {
  private static final int CONNECT_TIMEOUT_MS = 5000;

  Bootstrap createBootstrap(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .remoteAddress(url.getHost(), getPort());
  }

  void addTlsIfNeeded(Channel channel, SslContext tls) {
    if (isTls()) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), getPort()));
    }
  }

  private boolean isTls() {
    return url.getScheme().equalsIgnoreCase("https");
  }

  private int getPort() {
    return url.getPort() >= 0 ? url.getPort() : isTls() ? 443 : 80;
  }
}
