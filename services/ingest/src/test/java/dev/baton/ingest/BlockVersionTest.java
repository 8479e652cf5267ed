package dev.baton.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.ingest.decode.BatchEncoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.decode.MetricOptions;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.decode.Submission;
import dev.baton.ingest.events.EventsDecoder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockVersionTest {
  private static final int VERSION_OFFSET = 5;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 2"})
  void writesTheVersionThatTheFeatureLevelPermits(int featureLevel, byte expectedVersion) {
    byte[] body = TestBatches.toJsonBytes("[{'data':{'a':1}},{'data':{'b':2}}]");
    Submission request =
        new Submission(
            1,
            "",
            new EventsDecoder.OfBatch("api"),
            Compression.NONE,
            new Slice(body, 0, body.length),
            0,
            featureLevel,
            MetricOptions.DEFAULT);
    try (BatchEncoder encoder = new BatchEncoder(1 << 20)) {
      assertThat(encoder.encodeBatch(request).batch().payload()[VERSION_OFFSET])
          .isEqualTo(expectedVersion);
    }
  }
}
