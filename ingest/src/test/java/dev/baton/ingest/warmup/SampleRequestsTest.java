package dev.baton.ingest.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.ingest.decode.BatchEncoder;
import org.junit.jupiter.api.Test;

class SampleRequestsTest {
  @Test
  void everySampleIsAccepted() {
    try (BatchEncoder encoder = new BatchEncoder(1 << 20)) {
      assertThat(
              new SampleRequests()
                  .generateRequests(50)
                  .map(request -> encoder.encodeBatch(request).eventCount()))
          .containsExactly(50, 50, 50);
    }
  }
}
