package dev.baton.bookkeeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LossyChannelResetTest {
  /** Like TLS, whose closing message waits behind the queue. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new ChannelOutboundHandlerAdapter() {
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {}
          });

  private long retransmissionCount;
  private final LossyChannelReset reset = new LossyChannelReset(channel, () -> retransmissionCount);

  @Test
  void recentLossClosesTheConnectionAndFailsItsQueue() {
    Future<Void> write = channel.write("queued");
    retransmissionCount = 3;
    advancePeriod();

    reset.resetIfLossy();
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isFalse();
    assertThat(write.state()).isEqualTo(Future.State.FAILED);
  }

  @Test
  void earlierLossDoesNotCount() {
    retransmissionCount = 1_000;
    advancePeriod();
    advancePeriod();
    retransmissionCount += 2;

    reset.resetIfLossy();
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isTrue();
  }

  private void advancePeriod() {
    channel.advanceTimeBy(LossyChannelReset.PERIOD_MS, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
