package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private final AtomicLong clockMs = new AtomicLong();
  private final PauseDetector detector = new PauseDetector(clockMs::get);

  @Test
  void keepsConnectionsThroughShortPauses() {
    for (int i = 0; i < 10; i++) {
      clockMs.addAndGet(PauseDetector.LONG_PAUSE_MS);
      assertThat(detector.isStale(0)).isFalse();
      detector.recordTick();
    }
  }

  @Test
  void dropsOpenAndQueuedConnectionsAfterALongPause() {
    clockMs.addAndGet(PauseDetector.LONG_PAUSE_MS + 1);
    assertThat(detector.isStale(0)).isTrue();
    assertThat(detector.isStale(detector.recordTick())).isTrue();
    clockMs.addAndGet(PauseDetector.ACCEPT_QUEUE_DRAIN_MS);
    assertThat(detector.isStale(detector.recordTick())).isFalse();
    assertThat(detector.isStale(0)).isTrue();
  }
}
