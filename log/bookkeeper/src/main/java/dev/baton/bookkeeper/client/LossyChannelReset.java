package dev.baton.bookkeeper.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Resets a connection if it lost packets in the last one or two periods. Every old connection has
 * lost some. The counts are confined to the channel's thread.
 */
final class LossyChannelReset {
  static final long PERIOD_MS = 15_000;
  private static final int MIN_RETRANSMISSION_COUNT = 3;

  private final Channel channel;
  private final LongSupplier retransmissionCount;
  private long previousPeriodStartCount;
  private long periodStartCount;

  LossyChannelReset(Channel channel, LongSupplier retransmissionCount) {
    this.channel = channel;
    this.retransmissionCount = retransmissionCount;
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::startPeriod, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Discards the queue of a connection that it resets. Thread-safe. */
  void resetIfLossy() {
    channel
        .eventLoop()
        .execute(() -> {
          if (channel.isActive()
              && retransmissionCount.getAsLong() - previousPeriodStartCount
                  >= MIN_RETRANSMISSION_COUNT) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            // The first context bypasses TLS, whose closing message would wait behind the queue.
            channel.pipeline().firstContext().close();
          }
        });
  }

  private void startPeriod() {
    if (channel.isActive()) {
      previousPeriodStartCount = periodStartCount;
      periodStartCount = retransmissionCount.getAsLong();
    }
  }
}
