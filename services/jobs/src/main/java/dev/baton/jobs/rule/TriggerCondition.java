package dev.baton.jobs.rule;

import dev.baton.scan.Calculation;
import dev.baton.scan.Formula;
import dev.baton.scan.Numbers;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares a trigger's calculation or formula with its threshold. Immutable. */
final class TriggerCondition implements AlertPolicy.Condition {
  /** Exceeds every count, and its fourth power is finite. */
  private static final double MAX_MISSING_VALUE = 1e75;

  private final TriggerSpec trigger;
  private final List<Calculation> calculations;
  private final Formula.@Nullable Evaluator formula;

  TriggerCondition(TriggerSpec trigger) {
    this.trigger = trigger;
    calculations = trigger.query().calculations();
    List<Formula> formulas = trigger.query().formulas();
    formula = formulas == null ? null : formulas.getFirst().compile(calculations);
  }

  @Override
  public Optional<Number> findViolation(
      PartialAggregate window, String groupKey, PartialAggregate period, boolean isFiring) {
    if (trigger.disabled()) {
      return Optional.empty();
    }
    @Nullable Number[] operands = readOperands(window, groupKey, isFiring);
    return computeValue(index -> operands[index])
        .filter(value -> isViolation(compareWithThreshold(value)));
  }

  @Override
  public boolean isDecided(PartialAggregate window, String groupKey, boolean isFiring) {
    return IntStream.range(0, calculations.size()).allMatch(this::isAdditive)
        && holdsForLargerOperands(readOperands(window, groupKey, isFiring));
  }

  @Override
  public boolean canFireEarly(PartialAggregate window, String groupKey) {
    return isIndependentOfRange() || holdsForLargerOperands(readOperands(window, groupKey, false));
  }

  /**
   * A sum without values is 0, except where that would fire a formula or group whose events lack
   * its column.
   */
  private @Nullable Number[] readOperands(
      PartialAggregate window, String groupKey, boolean isFiring) {
    @Nullable Number[] operands = new Number[calculations.size()];
    for (int index = 0; index < operands.length; index++) {
      operands[index] = window.getValue(groupKey, index);
    }
    if (computeValue(index -> operands[index]).isEmpty()
        && window.getProblem() == null
        && (window.eventCount() == 0
            || (trigger.query().breakdowns() == null && (isFiring || formula == null)))) {
      for (int index = 0; index < operands.length; index++) {
        if (operands[index] == null && isAdditive(index)) {
          operands[index] = 0L;
        }
      }
    }
    return operands;
  }

  /**
   * Returns whether doubling all counts and sums keeps the value, as it does a ratio or a
   * percentile.
   */
  private boolean isIndependentOfRange() {
    return computeValue(index -> Math.exp(index + 1))
        .equals(computeValue(index -> Math.exp(index + 1) * (isAdditive(index) ? 2 : 1)));
  }

  /** Tests each combination of the present and the largest value of the counts and sums. */
  private boolean holdsForLargerOperands(@Nullable Number[] operands) {
    IntSummaryStatistics orders = new IntSummaryStatistics();
    for (int mask = 0; mask < 1 << operands.length; mask++) {
      int raisedMask = mask;
      Optional<Number> value =
          computeValue(index ->
              isAdditive(index) && (raisedMask & (1 << index)) != 0
                  ? raiseOperand(operands[index])
                  : operands[index]);
      if (value.isEmpty()) {
        return false;
      }
      orders.accept(compareWithThreshold(value.get()));
    }
    return IntStream.rangeClosed(orders.getMin(), orders.getMax())
        .allMatch(order -> isViolation(order) == isViolation(orders.getMin()));
  }

  private static Number raiseOperand(@Nullable Number operand) {
    return Objects.requireNonNullElse(operand, 0).doubleValue() + MAX_MISSING_VALUE;
  }

  private Optional<Number> computeValue(Operands operands) {
    return Optional.ofNullable(
        formula == null
            ? operands.get(0)
            : formula.evaluate(calculation -> operands.get(calculations.indexOf(calculation))));
  }

  private int compareWithThreshold(Number value) {
    return Integer.signum(Numbers.compare(value, trigger.threshold().value()));
  }

  private boolean isViolation(int order) {
    return trigger.threshold().op().acceptsOrder(order);
  }

  private boolean isAdditive(int index) {
    return TriggerSpec.isAdditive(calculations.get(index).op());
  }

  private interface Operands {
    @Nullable Number get(int calculationIndex);
  }
}
