package dev.baton.jobs.rule;

import java.util.List;
import java.util.Optional;

/**
 * When one alert of a rule fires: a trigger has one, and an SLO has one for each burn alert.
 *
 * @param description the condition in words
 */
public record AlertPolicy(
    String description,
    int rangeSeconds,
    int frequencySeconds,
    List<Recipient> recipients,
    Condition condition) {
  /**
   * Returns whether a group of {@code measurement} may fire when its last event or summed value
   * leaves the window.
   */
  public boolean needsKnownKeys(Measurement measurement) {
    if (measurement.breakdowns().isEmpty()) {
      return false;
    }
    PartialAggregate empty = new PartialAggregate(measurement);
    return condition.findViolation(empty, GroupKeys.UNGROUPED, empty, false).isPresent()
        || condition.mayFireWithoutSums();
  }

  AlertPolicy withCondition(Condition next) {
    return new AlertPolicy(description, rangeSeconds, frequencySeconds, recipients, next);
  }

  /** Decides one evaluation. */
  @FunctionalInterface
  public interface Condition {
    /**
     * Returns the value that violates the condition, if any.
     *
     * @param window the events of the last {@code rangeSeconds}
     * @param period the events of an SLO's time period
     * @param hadValue whether the group fires, or is known to have had a value
     */
    Optional<Number> findViolation(
        PartialAggregate window, String groupKey, PartialAggregate period, boolean hadValue);

    /**
     * Returns the result of release 0.1.0, which folds the same records in version 1 of the job
     * state.
     */
    default Optional<Number> findVersion1Violation(
        PartialAggregate window, String groupKey, PartialAggregate period) {
      return window.getValue(groupKey, 0) == null
          ? Optional.empty()
          : findViolation(window, groupKey, period, false);
    }

    default boolean hasValue(PartialAggregate window, String groupKey) {
      return true;
    }

    /** Returns whether a group may fire while it has events, but none for any of its sums. */
    default boolean mayFireWithoutSums() {
      return false;
    }

    /** Returns whether more events can move its value in either direction, as they can a ratio. */
    default boolean needsWholeWindow() {
      return false;
    }

    /** Returns whether a partial window may give no verdict on a burst. */
    default boolean needsFirstWindow() {
      return false;
    }

    /** Returns whether a shorter window of steady traffic may have another value. */
    default boolean dependsOnDuration() {
      return true;
    }

    /** Returns whether the alert may change its state although {@code window} lacks events. */
    default boolean isDecided(PartialAggregate window, String groupKey, boolean isFiring) {
      return !isFiring;
    }

    /** Returns whether release 0.1.0 fires although {@code window} starts before its counts do. */
    default boolean canFireEarly(PartialAggregate window, String groupKey) {
      return true;
    }
  }
}
