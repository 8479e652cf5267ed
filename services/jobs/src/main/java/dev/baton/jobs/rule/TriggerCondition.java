package dev.baton.jobs.rule;

import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Formula;
import dev.baton.scan.Interval;
import dev.baton.scan.Numbers;
import java.util.List;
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

  /** See {@link Rule#hasNegativeValues}. */
  private final boolean hasNegativeValues;

  TriggerCondition(TriggerSpec trigger, boolean hasNegativeValues) {
    this.hasNegativeValues = hasNegativeValues;
    this.trigger = trigger;
    calculations = trigger.query().calculations();
    List<Formula> formulas = trigger.query().formulas();
    formula = formulas == null ? null : formulas.getFirst().compile(calculations);
  }

  @Override
  public Optional<Number> findViolation(
      PartialAggregate window, String groupKey, PartialAggregate period, boolean hadValue) {
    if (trigger.disabled()) {
      return Optional.empty();
    }
    @Nullable Number[] operands = readOperands(window, groupKey, hadValue);
    return computeValue(index -> operands[index])
        .filter(value -> isViolation(compareWithThreshold(value)))
        .filter(_ -> hadValue || hasValue(window, groupKey));
  }

  @Override
  public boolean isDecided(PartialAggregate window, String groupKey, boolean isFiring) {
    @Nullable Number[] operands = readOperands(window, groupKey, isFiring);
    Interval bounds =
        formula == null
            ? computeBounds(calculations.getFirst(), operands[0], Double.MAX_VALUE)
            : formula.computeBounds(calculation ->
                computeBounds(
                    calculation, operands[calculations.indexOf(calculation)], MAX_MISSING_VALUE));
    return bounds != null && hasOneVerdict(bounds);
  }

  @Override
  public boolean canFireEarly(PartialAggregate window, String groupKey) {
    Number value = window.getValue(groupKey, 0);
    return !isAdditive(0)
        || (value != null
            && hasOneVerdict(new Interval(value, value.doubleValue() + MAX_MISSING_VALUE)));
  }

  @Override
  public boolean needsWholeWindow() {
    return !trigger.disabled()
        && (formula == null
                ? computeBounds(calculations.getFirst(), 0, MAX_MISSING_VALUE)
                : formula.computeBounds(
                    calculation -> computeBounds(calculation, 0, MAX_MISSING_VALUE)))
            == null;
  }

  @Override
  public boolean needsFirstWindow() {
    return needsWholeWindow() || (formula != null && !trigger.disabled());
  }

  @Override
  public boolean dependsOnDuration() {
    return formula != null || isAdditive(0);
  }

  @Override
  public boolean hasValue(PartialAggregate window, String groupKey) {
    @Nullable Number[] operands = readOperands(window, groupKey, false);
    @Nullable Number[] zeroedOperands = readOperands(window, groupKey, true);
    Optional<Number> value = computeValue(index -> operands[index]);
    // COALESCE may give a group without sums a value that differs from the one with sums of 0.
    return value.isPresent() && value.equals(computeValue(index -> zeroedOperands[index]));
  }

  @Override
  public boolean mayFireWithoutSums() {
    if (trigger.disabled()
        || formula == null
        || IntStream.range(0, calculations.size()).noneMatch(this::isSum)) {
      return false;
    }
    // A formula that divides by its sums has no value without them.
    if (computeValue(index -> isSum(index) ? 0 : Math.PI + index).isEmpty()) {
      return false;
    }
    Interval bounds =
        formula.computeBounds(calculation ->
            switch (calculation.op()) {
              case SUM -> new Interval(0, 0);
              case COUNT -> new Interval(1, MAX_MISSING_VALUE);
              default -> null;
            });
    return bounds == null
        || !hasOneVerdict(bounds)
        || isViolation(compareWithThreshold(bounds.min()));
  }

  /** A sum without values is 0, except in a group that has never had any of its sums. */
  private @Nullable Number[] readOperands(
      PartialAggregate window, String groupKey, boolean hadValue) {
    @Nullable Number[] operands = new Number[calculations.size()];
    for (int index = 0; index < operands.length; index++) {
      operands[index] = window.getValue(groupKey, index);
    }
    if (window.eventCount() == 0
        || hadValue
        || trigger.query().breakdowns() == null
        || IntStream.range(0, operands.length)
            .anyMatch(index -> isSum(index) && operands[index] != null)) {
      for (int index = 0; index < operands.length; index++) {
        if (operands[index] == null && isAdditive(index)) {
          operands[index] = 0L;
        }
      }
    }
    return operands;
  }

  /**
   * Returns the values, up to the magnitude {@code limit}, to which more events could change {@code
   * value}. They could move an average or a percentile in either direction.
   */
  private @Nullable Interval computeBounds(
      Calculation calculation, @Nullable Number value, double limit) {
    if (value == null) {
      return null;
    }
    return switch (calculation.op()) {
      case COUNT, COUNT_DISTINCT, MAX -> new Interval(value, Math.max(value.doubleValue(), limit));
      case SUM ->
          hasNegativeValues || value.doubleValue() < 0
              ? null
              : new Interval(value, Math.max(value.doubleValue(), limit));
      case MIN -> new Interval(Math.min(value.doubleValue(), -limit), value);
      default -> null;
    };
  }

  private boolean hasOneVerdict(Interval bounds) {
    int minOrder = compareWithThreshold(bounds.min());
    return IntStream.rangeClosed(minOrder, compareWithThreshold(bounds.max()))
        .allMatch(order -> isViolation(order) == isViolation(minOrder));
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

  private boolean isSum(int index) {
    return calculations.get(index).op() == CalculationOperator.SUM;
  }

  private boolean isAdditive(int index) {
    return TriggerSpec.isAdditive(calculations.get(index).op());
  }

  private interface Operands {
    @Nullable Number get(int calculationIndex);
  }
}
