package dev.baton.jobs.rule;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.baton.common.InvalidInputException;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.Numbers;
import dev.baton.scan.Specifications;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An alert on one calculation. The fields that {@code GET} adds are ignored, so that its reply is a
 * valid {@code PUT}.
 *
 * @param frequency the seconds between evaluations
 * @param disabled it counts events, but does not fire
 */
@JsonIgnoreProperties({"id", "dataset", "active", "state", "matched_count", "triggered"})
public record TriggerSpec(
    String name,
    @Nullable String description,
    Query query,
    Threshold threshold,
    Integer frequency,
    List<Recipient> recipients,
    boolean disabled)
    implements RuleSpec {
  /**
   * What a trigger calculates.
   *
   * @param timeRange the window in seconds
   */
  public record Query(
      List<Calculation> calculations,
      List<Filter> filters,
      FilterCombination filterCombination,
      Integer timeRange) {
    private static final int DEFAULT_RANGE_SECONDS = 900;

    public Query {
      calculations = Specifications.copyList(calculations, "calculations", 1);
      if (calculations.isEmpty()) {
        calculations = List.of(Calculation.COUNT);
      }
      if (calculations.getFirst().op() == CalculationOperator.HEATMAP) {
        throw new InvalidInputException(
            "calculations: op HEATMAP has no single value to compare with a threshold");
      }
      filters = RuleFields.copyFilters(filters, "filters");
      filterCombination = Objects.requireNonNullElse(filterCombination, FilterCombination.AND);
      timeRange =
          RuleFields.requireRange(
              Objects.requireNonNullElse(timeRange, DEFAULT_RANGE_SECONDS),
              "time_range",
              1,
              366 * RuleFields.SECONDS_PER_DAY);
    }
  }

  /** The comparison under which a trigger fires. */
  public record Threshold(FilterOperator op, Number value) {
    public Threshold {
      Specifications.requireField(op, "op");
      Specifications.requireField(value, "value");
      if (!op.isComparison()) {
        throw new InvalidInputException("op \"" + op + "\" must be one of >, >=, <, <=, =, !=");
      }
      if (!Double.isFinite(value.doubleValue())) {
        throw new InvalidInputException("value " + value + " must be finite");
      }
    }
  }

  public TriggerSpec {
    RuleFields.requireName(name);
    Specifications.requireField(query, "query");
    Specifications.requireField(threshold, "threshold");
    frequency = RuleFields.resolveFrequency(frequency);
    recipients = Specifications.copyList(recipients, "recipients", Recipient.MAX_RECIPIENT_COUNT);
  }

  @Override
  public Measurement toMeasurement(String dataset) {
    Calculation calculation = query.calculations().getFirst();
    return new Measurement(
        new Measurement.Selection(dataset, query.filters(), query.filterCombination()),
        null,
        calculation.equals(Calculation.COUNT) ? null : calculation);
  }

  @Override
  public List<AlertPolicy> listAlerts() {
    String condition =
        query.calculations().getFirst()
            + " "
            + threshold.op()
            + " "
            + threshold.value()
            + " over "
            + query.timeRange()
            + " s";
    // A disabled trigger keeps its alert, so that its window is whole when it is enabled.
    return List.of(
        new AlertPolicy(
            condition,
            query.timeRange(),
            frequency,
            disabled ? List.of() : recipients,
            (window, _, isPartial) ->
                disabled ? Optional.empty() : findViolation(window, isPartial)));
  }

  private Optional<Number> findViolation(PartialAggregate window, boolean isPartial) {
    boolean growsWithWindow =
        switch (query.calculations().getFirst().op()) {
          case COUNT, SUM, COUNT_DISTINCT -> true;
          default -> false;
        };
    // A partial window can prove that such a value is too high, but not that it is too low.
    return Optional.ofNullable(window.getValue())
        .filter(value -> {
          int order = Numbers.compare(value, threshold.value());
          boolean isProven =
              !isPartial || !growsWithWindow || (order >= 0 && threshold.op().acceptsOrder(1));
          return isProven && threshold.op().acceptsOrder(order);
        });
  }
}
