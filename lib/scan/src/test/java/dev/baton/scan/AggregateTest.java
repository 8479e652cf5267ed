package dev.baton.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.block.Block;
import dev.baton.block.BlockBuilder;
import dev.baton.common.CorruptDataException;
import dev.baton.common.UnsupportedVersionException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Boundary cases. The query module's property tests cover the operators on random data. */
final class AggregateTest {
  private static final byte[] FIELD = "value".getBytes(UTF_8);

  @Test
  void sumsIntegersExactlyAndContinuesAsDoubleOnOverflow() {
    assertThat(aggregateValues("SUM", List.of(1L << 60, 1L)).getValue()).isEqualTo((1L << 60) + 1);
    assertThat(aggregateValues("SUM", List.of(Long.MAX_VALUE, Long.MAX_VALUE)).getValue())
        .isEqualTo(0x1p64);
  }

  @Test
  void ignoresNonFiniteValues() {
    for (String op : List.of("SUM", "AVG", "MIN", "MAX", "P99")) {
      assertThat(
              aggregateValues(
                      op,
                      List.of(Double.NaN, 1.5, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY))
                  .getValue())
          .as(op)
          .isEqualTo(1.5);
      assertThat(aggregateValues(op, List.of(Double.NaN)).getValue()).as(op).isNull();
    }
  }

  @Test
  void percentileSketchAcceptsTheWholeRangeOfDoubles() {
    List<Double> values =
        Collections.nCopies(200, List.of(-Double.MAX_VALUE, Double.MIN_VALUE, Double.MAX_VALUE))
            .stream()
            .flatMap(List::stream)
            .toList();
    assertThat(aggregateValues("P99", values).getValue().doubleValue())
        .isGreaterThan(Double.MAX_VALUE * 0.99);
    assertThat(aggregateValues("P01", values).getValue().doubleValue())
        .isLessThan(-Double.MAX_VALUE * 0.99);
  }

  @Test
  void percentilesSpanHundredsOfPowersOfTwoOfBothSigns() {
    List<Double> values =
        IntStream.range(-250, 250)
            .boxed()
            .flatMap(exponent -> Stream.of(Math.scalb(1.3, exponent), Math.scalb(-1.3, exponent)))
            .sorted()
            .toList();
    for (CalculationOperator op :
        List.of(CalculationOperator.P10, CalculationOperator.P50, CalculationOperator.P95)) {
      Aggregate merged = aggregateValues(op.name(), values);
      merged.merge(aggregateValues(op.name(), values));
      assertThat(merged.getValue().doubleValue())
          .isCloseTo(values.get(op.permille() - 1), withinPercentage(1));
    }
  }

  @Test
  void distinctCountIsExactUpToItsLimitAndMergesOverlappingSketches() {
    Aggregate total = countDistinct(0, 2048);
    assertThat(total.getValue()).isEqualTo(2048L);
    total.merge(countDistinct(1000, 150_000));
    total.merge(countDistinct(100_000, 199_000));
    total.merge(countDistinct(199_000, 200_000));
    assertThat(total.getValue()).isEqualTo(countDistinct(0, 200_000).getValue());
    assertThat(total.getValue().longValue()).isCloseTo(200_000, withinPercentage(2));
  }

  @Test
  void rejectsStateOfUnknownVersionOrTruncatedState() {
    Aggregate count = new Aggregate(Calculation.COUNT);
    count.mergeBytes(new byte[] {1, 42});
    assertThat(count.getValue()).isEqualTo(42L);
    assertThatThrownBy(() -> count.mergeBytes(new byte[] {3, 42}))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContaining("version 3");
    assertThatThrownBy(() -> count.mergeBytes(new byte[] {1}))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("truncated");
  }

  private static Aggregate countDistinct(long start, long end) {
    return aggregateValues("COUNT_DISTINCT", LongStream.range(start, end).boxed().toList());
  }

  private static Aggregate aggregateValues(String op, List<? extends Number> values) {
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset(FIELD, 0, FIELD.length);
    for (Number value : values) {
      builder.beginRow();
      if (value instanceof Long integer) {
        builder.putLong(builder.resolveField(FIELD), integer);
      } else {
        builder.putDouble(builder.resolveField(FIELD), value.doubleValue());
      }
      builder.endRow();
    }
    Block block = Block.open(builder.build());
    RowSelection rows = new RowSelection();
    rows.selectAll(block);
    Aggregate aggregate = new Aggregate(new Calculation(CalculationOperator.parse(op), "value"));
    aggregate.addRows(block, rows);
    return aggregate;
  }
}
