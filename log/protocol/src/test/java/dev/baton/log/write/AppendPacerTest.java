package dev.baton.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ManualEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AppendPacerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final AppendPacer pacer = new AppendPacer(loop);
  private final long startMs = loop.monotonicMs();
  private final List<Long> burstTimesMs = new ArrayList<>();
  private final Runnable task = this::recordBurst;

  @Test
  void neverDelaysAClientThatAwaitsEachAck() {
    for (int index = 0; index < 3; index++) {
      CompletableFuture<Void> ack = submitBatch();
      loop.advanceTime(2);
      ack.complete(null);
    }

    assertThat(burstTimesMs).containsExactly(0L, 2L, 4L);
  }

  @Test
  void boundsTheWaitWhileBatchesKeepArriving() {
    submitBatches(30, 3);

    assertThat(burstTimesMs).containsExactly(0L, 40L, 80L);
  }

  @Test
  void endsTheWaitWhenBatchesStopArriving() {
    submitBatches(3, 3);
    loop.advanceTime(100);

    assertThat(burstTimesMs).containsExactly(0L, 16L);
  }

  private void recordBurst() {
    burstTimesMs.add(loop.monotonicMs() - startMs);
  }

  private CompletableFuture<Void> submitBatch() {
    CompletableFuture<Void> ack = new CompletableFuture<>();
    pacer.recordArrival(ack);
    pacer.runInNextBurst(task);
    return ack;
  }

  private void submitBatches(int count, long intervalMs) {
    for (int index = 0; index < count; index++) {
      submitBatch();
      loop.advanceTime(intervalMs);
    }
  }
}
