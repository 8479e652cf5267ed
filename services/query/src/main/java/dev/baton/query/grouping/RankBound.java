package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.baton.block.Block;
import dev.baton.query.spec.Grouping;
import dev.baton.query.spec.Order;
import dev.baton.query.spec.Ranking;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each row an integer weight, such that a group's total weight bounds the COUNT or SUM by
 * which the query ranks it. For a count the bound is exact. Immutable.
 */
public final class RankBound {
  /** Weight per unit of a sum. A finer unit tightens the bound, but makes more weights long. */
  private static final double SUM_SCALE = 256;

  /** Covers the rounding of floating-point sums of up to about 10^9 terms. */
  private static final double ROUNDING_MARGIN = 1 + 1e-6;

  private final byte @Nullable [] summedField;
  private final boolean usageMode;

  /** {@code ranking} must satisfy {@link Ranking#hasAdditiveOrder}. */
  public RankBound(Grouping grouping, Ranking ranking) {
    Order order = ranking.orders().getFirst();
    summedField =
        order.op() == CalculationOperator.SUM
            ? requireNonNull(order.column()).getBytes(UTF_8)
            : null;
    usageMode = grouping.usageMode();
  }

  /** Returns the weight at each position of {@code rows}, which is never negative. */
  public long[] computeWeights(Block block, RowSelection rows) {
    long[] sampleRates = usageMode ? rows.fillWeights(1) : rows.readSampleRates(block);
    if (summedField == null) {
      return sampleRates;
    }
    long[] weights = new long[rows.size()];
    rows.readNumbers(
        block,
        summedField,
        values -> setWeights(values, i -> (double) values.longs()[i], sampleRates, weights),
        values -> setWeights(values, i -> values.doubles()[i], sampleRates, weights));
    return weights;
  }

  private static void setWeights(
      ColumnValues values, IntToDoubleFunction numbers, long[] sampleRates, long[] weights) {
    int[] positions = values.positions();
    for (int i = 0; i < values.size(); i++) {
      // The cast saturates, and turns NaN into 0.
      weights[positions[i]] =
          Math.max(
              0,
              (long)
                  Math.ceil(
                      numbers.applyAsDouble(i) * SUM_SCALE * (double) sampleRates[positions[i]]));
    }
  }

  /**
   * Returns whether the answer from {@code candidates} outranks every group of at most {@code
   * excludedWeight}.
   */
  public boolean isAnswerProven(GroupTable candidates, Ranking ranking, long excludedWeight) {
    if (summedField == null || excludedWeight < 0) {
      return true;
    }
    AccumulatorSet totals = candidates.computeTotals();
    List<Integer> groups = new GroupRanker(candidates, totals, ranking).selectGroups();
    String sumKey = ranking.orders().getFirst().toResultKey();
    return excludedWeight < Long.MAX_VALUE
        && groups.size() == ranking.limit()
        && totals.bindResult(sumKey).apply(groups.getLast()) instanceof Number sum
        && sum.doubleValue() * SUM_SCALE > (double) excludedWeight * ROUNDING_MARGIN;
  }
}
