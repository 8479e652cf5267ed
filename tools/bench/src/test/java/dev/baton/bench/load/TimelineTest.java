package dev.baton.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void worstWindowShowsWhatTheWholeRunHidesAlsoAfterTransfer() {
    Timeline fast = new Timeline();
    Timeline slow = new Timeline();
    for (long ms = 0; ms < 120_000; ms++) {
      boolean isSlow = ms >= 59_900 && ms < 60_060;
      (isSlow ? slow : fast).addSample(ms * 1_000_000, (ms + (isSlow ? 900 : 5)) * 1_000_000);
    }
    Timeline merged =
        Timeline.mergeAll(List.of(fast, Json.parse(Json.toBytes(slow), Timeline.class)));
    assertThat(merged.getPercentileMs(99, 0, 120)).isCloseTo(5, withinPercentage(1));
    assertThat(merged.getWorstWindowP99Ms(0, 120)).isCloseTo(900, withinPercentage(1));
    assertThat(merged.getWorstWindowP99Ms(0, 59)).isCloseTo(5, withinPercentage(1));
  }
}
