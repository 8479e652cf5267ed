package dev.baton.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.block.Block;
import dev.baton.jobs.TestEvents;
import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.GroupKeys;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.MeasurementPlan;
import dev.baton.jobs.rule.PartialAggregate;
import dev.baton.jobs.rule.Recipient;
import dev.baton.jobs.rule.Subtotal;
import dev.baton.log.Batch;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.RowSelection;
import dev.baton.scan.aggregate.StateEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on one environment's job state. */
class StateLimitsTest {
  private static final Measurement MEDIAN =
      new Measurement(
          new Measurement.Selection("api", List.of(), FilterCombination.AND),
          null,
          List.of(new Calculation(CalculationOperator.P50, "duration_ms")),
          List.of());

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000_000})
  void extremeMagnitudesNeitherGrowSketchNorChangePercentile(int sampleRate) {
    PartialAggregate sum = new PartialAggregate(MEDIAN);
    for (int round = 0; round < 5; round++) {
      PartialAggregate subtotal =
          measureValues(
              DoubleStream.concat(generateAllMagnitudes(), DoubleStream.of(700, 800, 900)),
              sampleRate);
      sum.addSubtotal(subtotal.toSubtotal());
      for (PartialAggregate checked : List.of(subtotal, sum)) {
        assertThat(StateEncoding.encodeState(checked.toSubtotal()::writeTo).length)
            .isLessThan(MEDIAN.estimateSketchBytes());
        assertThat(computeMedian(checked)).isBetween(792.0, 808.0);
      }
    }
  }

  @Test
  void largeWeightsDoNotGrowSketch() {
    PartialAggregate subtotal =
        measureValues(
            random.doubles(100_000, -40, 60).map(exponent -> Math.pow(2, exponent)), 1_000_000_000);
    assertThat(StateEncoding.encodeState(subtotal.toSubtotal()::writeTo).length)
        .isLessThan(MEDIAN.estimateSketchBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {-900, 0, 900})
  void seventyExponentsOfAnyMagnitudeStayAccurate(int minExponent) {
    double[] values =
        random
            .doubles(50_001, minExponent, minExponent + 70)
            .map(exponent -> Math.pow(2, exponent))
            .sorted()
            .toArray();
    assertThat(computeMedian(measureValues(Arrays.stream(values), 10_000)) / values[25_000])
        .isBetween(0.99, 1.01);
  }

  @Test
  void delayedAlertSkipsEvaluationsWhoseBucketsExceedTheLimit() {
    PartialAggregate subtotal = measureValues(generateAllMagnitudes(), 1);
    AlertPolicy policy = new AlertPolicy("", 20, 1, List.of(), (_, _, _, _) -> Optional.empty());
    AlertState alert =
        new AlertState(policy, MEDIAN, new Outbox(_ -> {}), AlertState.Snapshot.createEmpty(0));
    AlertState.Snapshot snapshot = alert.toSnapshot();
    for (int second = 0; second < 100; second++) {
      alert.addSubtotal(second, subtotal.toSubtotal(), JobState.VERSION, second);
      AlertState restored = new AlertState(policy, MEDIAN, new Outbox(_ -> {}), snapshot);
      restored.addSubtotal(second, subtotal.toSubtotal(), JobState.VERSION, second);
      snapshot = restored.toSnapshot();
    }
    assertThat(alert.toSnapshot().window().length)
        .isEqualTo(snapshot.window().length)
        .isLessThan(420 << 10);
    assertThat(alert.toSnapshot().evaluatedSecond()).isEqualTo(snapshot.evaluatedSecond());
    LongStream eventCounts =
        LongStream.rangeClosed(alert.evaluatedSecond() + 1, 100)
            .map(second -> alert.window().sumRange(second).eventCount());
    assertThat(eventCounts).hasSizeGreaterThan(3).containsOnly(20 * subtotal.eventCount());
  }

  @Test
  void fullOutboxDropsOldestNotificationsOfItsEnvironmentOnly() {
    Outbox outbox = new Outbox(_ -> {});
    List<Notification> other = createNotifications("other", 0);
    outbox.addNotifications(other);
    for (int second = 0; second < 2_000; second++) {
      outbox.addNotifications(createNotifications("prod", second));
    }
    Outbox restored = new Outbox(_ -> {});
    restored.addNotifications(outbox.listAll());
    for (int second = 2_000; second <= 2_100; second++) {
      outbox.addNotifications(createNotifications("prod", second));
      restored.addNotifications(createNotifications("prod", second));
    }
    List<Long> seconds = outbox.listAll().stream().map(Notification::second).toList();
    assertThat(seconds).hasSizeBetween(500, 560).startsWith(0L).endsWith(2_100L).isSorted();
    assertThat(restored.listAll().stream().map(Notification::second))
        .containsExactlyElementsOf(seconds);

    outbox.listAll().forEach(outbox::removeNotification);
    outbox.addNotifications(createNotifications("prod", 3_000));
    assertThat(outbox.listDeliverable("prod").values())
        .hasSize(1)
        .containsExactlyElementsOf(outbox.listAll());
  }

  @Test
  void fullOutboxKeepsTheLatestNotificationOfEachChannelAndReportsTheOthers() {
    List<Notification> dropped = new ArrayList<>();
    Outbox outbox = new Outbox(dropped::add);
    outbox.enableTypedChannels();
    outbox.addNotifications(createNotifications("prod", 1));
    for (int index = 1; index <= 1_000; index++) {
      outbox.addNotifications(createNotifications("prod", 100 * index));
    }

    assertThat(outbox.listAll()).extracting(Notification::second).startsWith(1L).endsWith(100_000L);
    assertThat(dropped).isNotEmpty().hasSize(1_001 - outbox.listAll().size());
  }

  @Test
  void smallAdditionsToLargeSketchSurviveSnapshotsUnchanged() {
    Window window = new Window(MEDIAN, 20, 1, new byte[0]);
    window.addSubtotal(0, measureValues(generateAllMagnitudes(), 1).toSubtotal(), 0);
    for (int index = 1; index < 100; index++) {
      Window restored = new Window(MEDIAN, 20, 1, window.toBytes());
      double value = index % 2 == 0 ? 700 : 900;
      Subtotal subtotal = measureValues(DoubleStream.of(value), 4 * index).toSubtotal();
      window.addSubtotal(0, subtotal, 0);
      restored.addSubtotal(0, subtotal, 0);
      assertThat(restored.toBytes()).isEqualTo(window.toBytes());
      assertThat(computeMedian(restored.sumRange(1)) / value).isBetween(0.99, 1.01);
      assertThat(restored.estimateBytes()).isLessThan(21 << 10);
    }
  }

  private static List<Notification> createNotifications(String environment, int second) {
    Incident incident =
        new Incident(
            new Incident.Source(
                environment, "api", environment + (second % 100), "n".repeat(30_000), 0, null),
            "",
            1,
            second,
            List.of(new Recipient(Recipient.Protocol.WEBHOOK, "http://recipient.test")));
    return Notification.createAll(incident, Notification.Status.FIRING, second);
  }

  private static DoubleStream generateAllMagnitudes() {
    return IntStream.rangeClosed(Double.MIN_EXPONENT, Double.MAX_EXPONENT)
        .filter(exponent -> exponent != 9)
        .mapToDouble(exponent -> Math.scalb(1.0, exponent))
        // Equally many values lie below 700 and above 900.
        .flatMap(value ->
            value < 700
                ? DoubleStream.of(value, -value, 1e6, 1e6)
                : DoubleStream.of(value, -value));
  }

  private PartialAggregate measureValues(DoubleStream values, int sampleRate) {
    Batch batch =
        TestEvents.createBatch(
            random,
            1,
            values
                .mapToObj(value -> new TestEvents.Request("api", 200, value, sampleRate))
                .toList());
    PartialAggregate[] subtotals = new PartialAggregate[1];
    new MeasurementPlan(new TreeMap<>(Map.of(1L, MEDIAN)))
        .measureBlock(
            Block.open(batch.payload()), _ -> true, new RowSelection(), subtotals, _ -> {});
    return subtotals[0];
  }

  private static double computeMedian(PartialAggregate subtotal) {
    return subtotal.getValue(GroupKeys.UNGROUPED, 0).doubleValue();
  }
}
