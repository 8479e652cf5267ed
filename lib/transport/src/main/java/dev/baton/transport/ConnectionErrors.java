package dev.baton.transport;

import io.netty.channel.ChannelHandlerContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles what a connection's handlers throw. */
public final class ConnectionErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionErrors.class);

  private ConnectionErrors() {}

  /** A peer can cause any number of exceptions, so only an {@link Error} is logged by default. */
  public static void closeConnection(ChannelHandlerContext context, Throwable cause) {
    (cause instanceof Error ? LOG.atError() : LOG.atDebug())
        .setCause(cause)
        .log("Closing the connection with {}", context.channel().remoteAddress());
    context.close();
  }
}
