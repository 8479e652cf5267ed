package dev.baton.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.Subtotal;
import dev.baton.log.simulation.Simulation;
import dev.baton.scan.FilterCombination;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final Measurement COUNT =
      new Measurement(
          new Measurement.Selection("api", List.of(), FilterCombination.AND),
          null,
          List.of(),
          List.of());

  @Test
  void sumsEqualThoseOfEachSubtotal() {
    Simulation.runSeeds(
        200,
        simulation -> {
          int rangeSeconds = simulation.random().nextInt(1, 121);
          Window window = new Window(COUNT, rangeSeconds, 1, new byte[0]);
          NavigableMap<Long, Long> countsBySecond = new TreeMap<>();
          for (long end = 0; end < 400; end += simulation.random().nextInt(3)) {
            long second = end + simulation.random().nextInt(20);
            long count = simulation.random().nextInt(1_000);
            window.addSubtotal(
                second, new Subtotal(count, 2 * count, 3 * count, 4 * count, new byte[0]), end);
            countsBySecond.merge(second, count, Long::sum);
            if (simulation.drawBoolean(0.02)) {
              window = new Window(COUNT, rangeSeconds, 1, window.toBytes());
            }
            long expected =
                countsBySecond.subMap(end - rangeSeconds, end).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            Subtotal sum = window.sumRange(end).toSubtotal();
            assertThat(
                    new long[] {
                      sum.eventCount(), sum.goodCount(), sum.eventWeight(), sum.goodWeight()
                    })
                .containsExactly(expected, 2 * expected, 3 * expected, 4 * expected);
          }
          assertThat(window.estimateBytes())
              .isLessThan(2L * (rangeSeconds + 20) * Buckets.BUCKET_BYTES);
        });
  }
}
