package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WakeUpLimiterTest {
  private static final long INTERVAL_NS = 1_000;
  private final WakeUpLimiter limiter = new WakeUpLimiter(Duration.ofNanos(INTERVAL_NS));

  @Test
  void infrequentWakeUpsAreNeverDelayed() {
    for (long nowNs = -100_000; nowNs < 100_000; nowNs += 3 * INTERVAL_NS) {
      assertThat(limiter.takeToken(nowNs)).isZero();
      assertThat(limiter.takeToken(nowNs + 1)).isZero();
    }
  }

  @Test
  void wakeUpsAfterABurstWaitForTheNextInterval() {
    for (int i = 0; i < WakeUpLimiter.MAX_TOKEN_COUNT; i++) {
      assertThat(limiter.takeToken(50_200)).isZero();
    }
    assertThat(limiter.takeToken(50_300)).isEqualTo(700);
    assertThat(limiter.takeToken(50_400)).isEqualTo(600);
    assertThat(limiter.takeToken(51_100)).isEqualTo(900);
  }

  @Test
  void threadWithWorkSpendsNoToken() throws Exception {
    WakeUpLimiter dailyLimiter = new WakeUpLimiter(Duration.ofDays(1));
    for (int i = 0; i < 2 * WakeUpLimiter.MAX_TOKEN_COUNT; i++) {
      assertThat(dailyLimiter.calculateStrategy(() -> 3, false)).isEqualTo(3);
      assertThat(dailyLimiter.calculateStrategy(() -> 0, true)).isZero();
    }
    assertThat(dailyLimiter.takeToken(System.nanoTime())).isZero();
    assertThat(dailyLimiter.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
  }
}
