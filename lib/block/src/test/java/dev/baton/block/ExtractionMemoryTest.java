package dev.baton.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.baton.common.ExpectedFailure;
import dev.baton.common.MemoryPool;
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

  @Test
  @ExpectedFailure(bug = "K39", message = "bytes that an extraction may allocate")
  void extractionStaysWithinItsPool() {
    long poolBytes = MemoryPool.NESTED_FIELDS.limitBytes();
    long grantedBytes = 0;
    try (ExtractionMemory memory = new ExtractionMemory(1, MAX_TEXT_BYTES, () -> {})) {
      while (grantedBytes <= poolBytes
          && catchThrowable(() -> memory.reserveText(1 << 20)) == null) {
        grantedBytes += 1 << 20;
      }
    }

    assertThat(grantedBytes)
        .as("bytes that an extraction may allocate")
        .isLessThanOrEqualTo(poolBytes);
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
