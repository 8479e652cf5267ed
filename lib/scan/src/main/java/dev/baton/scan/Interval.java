package dev.baton.scan;

import java.util.DoubleSummaryStatistics;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Inclusive bounds of a value that exists. Null stands for any value, or none. */
public record Interval(Number min, Number max) {
  boolean containsZero() {
    return min.doubleValue() <= 0 && max.doubleValue() >= 0;
  }

  /** Within both intervals, {@code operator} must be monotonic in each operand. */
  static @Nullable Interval combineBounds(
      @Nullable Interval left, @Nullable Interval right, DoubleBinaryOperator operator) {
    if (left == null || right == null) {
      return null;
    }
    DoubleSummaryStatistics results =
        left.streamBounds()
            .flatMap(first ->
                right.streamBounds().map(second -> operator.applyAsDouble(first, second) + 0.0))
            .summaryStatistics();
    return Double.isFinite(results.getMin()) && Double.isFinite(results.getMax())
        ? new Interval(results.getMin(), results.getMax())
        : null;
  }

  private DoubleStream streamBounds() {
    return DoubleStream.of(min.doubleValue(), max.doubleValue());
  }
}
