package dev.baton.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskDetectorTest {
  private static final OptionalLong FAST_PEERS = OptionalLong.of(5);

  private final AtomicLong nowMs = new AtomicLong();
  private final SlowDiskDetector detector = new SlowDiskDetector(nowMs::get);

  @Test
  void detectsADiskThatStaysMuchSlowerThanItsPeers() {
    assertThat(checkWrites(4, 300, FAST_PEERS)).isFalse();
    assertThat(checkWrites(1, 300, FAST_PEERS)).isTrue();
  }

  @Test
  void ignoresPausesAndLowLatencies() {
    for (int pause = 0; pause < 10; pause++) {
      assertThat(checkWrites(1, 10_000, FAST_PEERS)).isFalse();
      assertThat(checkWrites(10, 90, FAST_PEERS)).isFalse();
    }
  }

  @Test
  void keepsTheBrokerIfAPeerIsSlowOrMissing() {
    assertThat(checkWrites(20, 300, OptionalLong.of(100))).isFalse();
    assertThat(checkWrites(20, 300, OptionalLong.empty())).isFalse();
  }

  @Test
  void aTrialFailsOnASlowDiskAndLeavesNoFile(@TempDir Path directory) {
    assertThat(detector.passesTrial(directory)).isTrue();
    assertThat(new SlowDiskDetector(() -> nowMs.addAndGet(50)).passesTrial(directory)).isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  private boolean checkWrites(int writeCount, long latencyMs, OptionalLong peerLatencyMs) {
    boolean isSlow = false;
    for (int index = 0; index < writeCount; index++) {
      detector.measureWrite(() -> nowMs.addAndGet(latencyMs));
      isSlow |= detector.checkSlowness(() -> peerLatencyMs);
    }
    return isSlow;
  }
}
