package dev.baton.controller.switching;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.log.route.Departure;
import dev.baton.log.route.Route;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one switch. Operators set its goal and pause it; the leader's {@link
 * SwitchDriver} moves partitions until the goal is reached, and then records the result.
 *
 * <pre>
 * running      -> paused (operator, gate or failed target), completed, aborted, rolling_back
 * paused       -> running or rolling_back (operator, or the gate that paused it), aborted
 * rolling_back -> paused (operator or failed source), aborted, rolled_back
 * completed, aborted -> rolling_back
 * </pre>
 *
 * @param forced whether the health gates are ignored
 * @param reason why it is paused or makes no progress
 * @param result present once the goal is reached
 * @param knownEvacuations by partition, the epoch of an evacuation that preceded the operator's
 *     last request; absent if there is none
 */
public record Switch(
    String id,
    SwitchPlan plan,
    long startTimeMs,
    Goal goal,
    Pause pause,
    boolean forced,
    @Nullable String reason,
    @Nullable Result result,
    @Nullable Map<Integer, Integer> knownEvacuations) {
  /** Where the partitions are to end: on the target, where they are now, or on their sources. */
  public enum Goal {
    COMPLETE,
    ABORT,
    ROLL_BACK
  }

  /** Who paused the switch. */
  public enum Pause {
    NONE,
    OPERATOR,
    AUTOMATIC,
    /** The cluster to which partitions move has failed. Only an operator resumes the switch. */
    CLUSTER_FAILURE;

    public boolean needsOperator() {
      return this == OPERATOR || this == CLUSTER_FAILURE;
    }
  }

  /** When the switch finished, and how many data partitions it left on the target. */
  public record Result(long endTimeMs, int movedCount) {}

  public boolean isFinished() {
    return result != null;
  }

  /** An abort shows as paused until no handoff is in progress. */
  public SwitchState state() {
    if (pause != Pause.NONE) {
      return SwitchState.PAUSED;
    }
    return switch (goal) {
      case COMPLETE -> isFinished() ? SwitchState.COMPLETED : SwitchState.RUNNING;
      case ABORT -> isFinished() ? SwitchState.ABORTED : SwitchState.PAUSED;
      case ROLL_BACK -> isFinished() ? SwitchState.ROLLED_BACK : SwitchState.ROLLING_BACK;
    };
  }

  /** Returns the switch after {@code action}. Repeating an action changes nothing. */
  Switch applyAction(SwitchAction action) {
    return switch (action) {
      case PAUSE -> {
        requireState(!isFinished() && goal != Goal.ABORT, action);
        yield withPause(Pause.OPERATOR, "paused by an operator");
      }
      case RESUME, FORCE -> {
        requireState(goal != Goal.ABORT, action);
        yield new Switch(
            id,
            plan,
            startTimeMs,
            goal,
            Pause.NONE,
            forced || action == SwitchAction.FORCE,
            null,
            result,
            knownEvacuations);
      }
      case ABORT -> {
        requireState(!isFinished() || goal == Goal.ABORT, action);
        yield withGoal(Goal.ABORT);
      }
      case ROLLBACK -> withGoal(Goal.ROLL_BACK);
    };
  }

  Switch withPause(Pause newPause, @Nullable String newReason) {
    return new Switch(
        id, plan, startTimeMs, goal, newPause, forced, newReason, null, knownEvacuations);
  }

  Switch withResult(Result newResult) {
    return new Switch(id, plan, startTimeMs, goal, Pause.NONE, forced, null, newResult, null);
  }

  /** Returns the switch for which the evacuations in {@code routes} are no reason to pause. */
  Switch withKnownEvacuations(Map<Integer, Route> routes) {
    Map<Integer, Integer> epochs = new TreeMap<>();
    listEvacuations(routes)
        .forEach((partition, departure) -> epochs.put(partition, departure.epoch()));
    return new Switch(
        id,
        plan,
        startTimeMs,
        goal,
        pause,
        forced,
        reason,
        result,
        epochs.isEmpty() || isFinished() ? null : epochs);
  }

  /** Returns an evacuation from a destination that happened after the operator's last request. */
  Optional<Departure> findNewEvacuation(Map<Integer, Route> routes) {
    Map<Integer, Integer> known = Objects.requireNonNullElse(knownEvacuations, Map.of());
    return listEvacuations(routes).entrySet().stream()
        .filter(entry -> entry.getValue().epoch() > known.getOrDefault(entry.getKey(), 0))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  /** Returns the log cluster to which the goal moves {@code partition}. */
  String getDestination(int partition) {
    return goal == Goal.ROLL_BACK ? requireNonNull(plan.sources().get(partition)) : plan.target();
  }

  /** Returns the partitions that keep the switch from its goal, in ascending order. */
  List<Integer> listRemainingPartitions(Map<Integer, Route> routes) {
    return plan.sources().keySet().stream()
        .filter(partition -> !hasReachedGoal(routes.get(partition)))
        .toList();
  }

  /** Returns whether {@code route} has a pending successor on another log cluster. */
  static boolean isChangingCluster(Route route) {
    return route
        .pendingSegment()
        .filter(pending -> !pending.logCluster().equals(route.currentSegment().logCluster()))
        .isPresent();
  }

  private Map<Integer, Departure> listEvacuations(Map<Integer, Route> routes) {
    Map<Integer, Departure> evacuations = new TreeMap<>();
    for (int partition : plan.sources().keySet()) {
      Optional.ofNullable(routes.get(partition))
          .flatMap(Route::findEvacuation)
          .filter(departure ->
              goal != Goal.ABORT && departure.logCluster().equals(getDestination(partition)))
          .ifPresent(departure -> evacuations.put(partition, departure));
    }
    return evacuations;
  }

  private boolean hasReachedGoal(@Nullable Route route) {
    return route != null
        && !isChangingCluster(route)
        && switch (goal) {
          case COMPLETE -> plan.isOnTarget(route);
          case ABORT -> true;
          case ROLL_BACK ->
              route.currentSegment().logCluster().equals(getDestination(route.partition()));
        };
  }

  private Switch withGoal(Goal newGoal) {
    return new Switch(
        id,
        plan,
        startTimeMs,
        newGoal,
        Pause.NONE,
        forced,
        null,
        goal == newGoal ? result : null,
        knownEvacuations);
  }

  private void requireState(boolean isAllowed, SwitchAction action) {
    if (!isAllowed) {
      throw new ConflictException(
          "cannot %s switch %s: it is %s"
              .formatted(action, id, isFinished() ? state() : "being aborted"));
    }
  }
}
