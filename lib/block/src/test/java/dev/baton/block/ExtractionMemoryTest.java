package dev.baton.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ExtractionMemoryTest {
  private static final long MAX_TEXT_BYTES = 1L << 40;

  @Test
  void onlyLargeFieldsWaitForAFullPool() throws InterruptedException {
    Thread large;
    try (ExtractionMemory _ = new ExtractionMemory(3_000_000, MAX_TEXT_BYTES, () -> {})) {
      large = startExtraction(10 << 20);
      assertThat(startExtraction(1 << 20).join(Duration.ofMinutes(1))).isTrue();
      assertThat(large.join(Duration.ofMillis(200))).isFalse();
    }
    assertThat(large.join(Duration.ofMinutes(1))).isTrue();
  }

  private static Thread startExtraction(int textBytes) {
    return Thread.ofVirtual()
        .start(() -> {
          try (ExtractionMemory memory = new ExtractionMemory(1 << 15, MAX_TEXT_BYTES, () -> {})) {
            memory.reserveText(textBytes);
          }
        });
  }
}
