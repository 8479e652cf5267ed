package dev.baton.log.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ManualEventLoop;
import dev.baton.common.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ReadSchedulerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ReadScheduler scheduler = new ReadScheduler(loop);

  @Test
  void catchUpUsesIdleCapacityAndDoesNotDelayTheTail() {
    assertThat(scheduleReads("blue", true, 100, new CompletableFuture<>()))
        .hasValue(ReadScheduler.MAX_READ_COUNT);
    assertThat(scheduleReads("blue", false, 100, new CompletableFuture<>()))
        .hasValue(ReadScheduler.MAX_READ_COUNT);
  }

  @Test
  void catchUpKeepsOnlyItsReserveWhileTheTailIsBusy() {
    CompletableFuture<Void> tailReply = new CompletableFuture<>();
    scheduleReads("blue", false, ReadScheduler.MAX_READ_COUNT, tailReply);
    AtomicInteger startedCount = scheduleReads("blue", true, 100, new CompletableFuture<>());
    assertThat(startedCount).hasValue(ReadScheduler.RESERVED_CATCH_UP_READ_COUNT);

    tailReply.completeExceptionally(new UnavailableException("timed out"));
    loop.advanceTime(0);
    assertThat(startedCount).hasValue(ReadScheduler.MAX_READ_COUNT);
  }

  @Test
  void unansweredReadsDelayOnlyTheirOwnLogCluster() {
    scheduleReads("green", false, 100, new CompletableFuture<>());
    assertThat(scheduleReads("blue", false, 1, new CompletableFuture<>())).hasValue(1);
  }

  /** Returns a live count of how many of the reads have started. */
  private AtomicInteger scheduleReads(
      String logCluster, boolean isCatchingUp, int readCount, CompletableFuture<Void> reply) {
    AtomicInteger startedCount = new AtomicInteger();
    for (int i = 0; i < readCount; i++) {
      scheduler.scheduleRead(
          logCluster,
          isCatchingUp,
          () -> {
            startedCount.incrementAndGet();
            return reply;
          });
    }
    return startedCount;
  }
}
