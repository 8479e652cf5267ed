package dev.baton.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.bench.event.EventGenerator.BatchShape;
import dev.baton.bench.event.WireFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadModelTest {
  private static final WorkloadModel FLEET = new WorkloadModel(Workload.FLEET, 1);

  private final SplittableRandom random = new SplittableRandom(2);

  @Test
  void fleetHasTheDefinedBatchSizesAndFormats() {
    List<BatchShape> shapes =
        Stream.generate(() -> FLEET.drawShape(random)).limit(2_000_000).toList();
    int[] smallSizes =
        shapes.stream()
            .filter(shape -> !shape.isGzipped())
            .mapToInt(BatchShape::eventCount)
            .sorted()
            .toArray();
    assertThat(smallSizes[smallSizes.length / 2]).isEqualTo(10);
    assertThat(smallSizes[smallSizes.length - 1]).isEqualTo(512);
    assertThat(IntStream.of(smallSizes).average().orElseThrow()).isCloseTo(30, withinPercentage(2));
    assertThat(shapes.stream().mapToInt(BatchShape::eventCount).average().orElseThrow())
        .isCloseTo(FLEET.getMeanBatchSize(), withinPercentage(1));
    assertThat(computeShare(shapes, shape -> !shape.isGzipped()))
        .isCloseTo(0.25, withinPercentage(2));
    assertThat(computeShare(shapes, shape -> shape.eventCount() == 8192))
        .isCloseTo(0.05, withinPercentage(10));
    assertThat(computeShare(shapes, shape -> shape.format() == WireFormat.OTLP_GRPC))
        .isCloseTo(0.35, withinPercentage(2));
    assertThat(computeShare(shapes, shape -> shape.format() == WireFormat.EVENTS_JSON))
        .isCloseTo(0.30, withinPercentage(2));
  }

  @Test
  void fleetTrafficFollowsTheDefinedWeights() {
    assertThat(FLEET.getTrafficShare(0) / FLEET.getTrafficShare(98))
        .isCloseTo(Math.pow(100 / 2.0, 1.1), withinPercentage(0.01));
    assertThat(
            IntStream.generate(() -> FLEET.drawEnvironment(random))
                    .limit(1_000_000)
                    .filter(index -> index == 0)
                    .count()
                / 1e6)
        .isCloseTo(FLEET.getTrafficShare(0), withinPercentage(2));
    assertThat(FLEET.computePartitionCount(0, 256)).isGreaterThan(64);
    assertThat(FLEET.computePartitionCount(29_999, 256)).isOne();
  }

  @Test
  void everyGeneratorDerivesTheSameRulesFromTheSeed() {
    assertThat(new WorkloadModel(Workload.FLEET, 1).getRules())
        .isEqualTo(FLEET.getRules())
        .hasSize(25_000)
        .filteredOn(GeneratedRule::isSlo)
        .hasSize(5000);
  }

  private static double computeShare(List<BatchShape> shapes, Predicate<BatchShape> isIncluded) {
    return (double) shapes.stream().filter(isIncluded).mapToLong(BatchShape::eventCount).sum()
        / shapes.stream().mapToLong(BatchShape::eventCount).sum();
  }
}
