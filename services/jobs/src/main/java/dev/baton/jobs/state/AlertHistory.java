package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.TriggerSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an alert's evaluations need beyond its window. Needs version 4, unless it is {@link #EMPTY}.
 *
 * @param restartSecond an incident that began by then may rest on events that the window lacks
 * @param knownKeys the groups that must fire if they have no event
 * @param predecessors the definitions for the evaluations that were due before an edit, oldest
 *     first
 * @param misplacedSecond a wrong clock has misplaced events up to then
 */
record AlertHistory(
    @Nullable Long misplacedSecond,
    long restartSecond,
    List<String> knownKeys,
    List<Predecessor> predecessors,
    @Nullable List<Substitution> substitutions) {
  static final AlertHistory EMPTY = new AlertHistory(null, 0, List.of(), List.of(), null);
  static final int MAX_KNOWN_KEY_BYTES = 256 << 10;
  private static final int KEY_OVERHEAD_BYTES = 48;
  private static final int MAX_PREDECESSOR_COUNT = 4;

  /** An alert of an earlier revision, which applies up to {@code endSecond}. */
  record Predecessor(Rule rule, int alertIndex, long endSecond) {}

  /**
   * Stands for a {@link MissedRevision} after {@code startSecond}, up to {@code endSecond}.
   *
   * @param isEvaluable whether that had this alert, apart from a trigger's {@code threshold}
   */
  record Substitution(
      long startSecond,
      long endSecond,
      boolean isEvaluable,
      TriggerSpec.@Nullable Threshold threshold) {}

  /**
   * Returns the policy that applied at {@code second}, unless the alert's window cannot answer it.
   * {@code current} is the alert's policy in {@code rule}.
   */
  Optional<AlertPolicy> findPolicy(long second, Rule rule, AlertPolicy current) {
    Optional<Predecessor> predecessor =
        predecessors.stream().filter(candidate -> second <= candidate.endSecond()).findFirst();
    for (Substitution substitution : listSubstitutions()) {
      if (second > substitution.startSecond() && second <= substitution.endSecond()) {
        if (!substitution.isEvaluable()) {
          return Optional.empty();
        }
        if (substitution.threshold() != null) {
          return Optional.of(
              predecessor
                  .map(Predecessor::rule)
                  .orElse(rule)
                  .createAlert(substitution.threshold()));
        }
      }
    }
    return Optional.of(
        predecessor
            .map(found -> found.rule().listAlerts().get(found.alertIndex()))
            .orElse(current));
  }

  /** Replaces the substitutions that end after {@code second}. */
  AlertHistory withSubstitutions(long second, List<Substitution> later) {
    return withRanges(
        predecessors,
        Stream.concat(
                listSubstitutions().stream().filter(earlier -> earlier.endSecond() <= second),
                later.stream())
            .toList());
  }

  static long estimateKeyBytes(String key) {
    return (long) KEY_OVERHEAD_BYTES + key.length();
  }

  AlertHistory withRestart(long second) {
    return new AlertHistory(misplacedSecond, second, knownKeys, predecessors, substitutions);
  }

  AlertHistory withMisplacement(long second) {
    return new AlertHistory(second, restartSecond, knownKeys, predecessors, substitutions);
  }

  AlertHistory withoutKeys() {
    return new AlertHistory(misplacedSecond, restartSecond, List.of(), predecessors, substitutions);
  }

  /** Adds the first of {@code keys} that fit {@link #MAX_KNOWN_KEY_BYTES}. */
  AlertHistory withKeys(List<String> keys) {
    List<String> merged = Stream.concat(knownKeys.stream(), keys.stream()).distinct().toList();
    int count = 0;
    for (long byteCount = 0; count < merged.size(); count++) {
      byteCount += estimateKeyBytes(merged.get(count));
      if (byteCount > MAX_KNOWN_KEY_BYTES) {
        break;
      }
    }
    return new AlertHistory(
        misplacedSecond,
        restartSecond,
        List.copyOf(merged.subList(0, count)),
        predecessors,
        substitutions);
  }

  /** Returns whether {@link #withPredecessor} would omit its argument. */
  boolean isFull() {
    return predecessors.size() >= MAX_PREDECESSOR_COUNT;
  }

  AlertHistory withPredecessor(Predecessor predecessor) {
    return new AlertHistory(
        misplacedSecond,
        restartSecond,
        knownKeys,
        Stream.concat(predecessors.stream(), Stream.of(predecessor))
            .limit(MAX_PREDECESSOR_COUNT)
            .toList(),
        substitutions);
  }

  /** Drops what no evaluation after {@code evaluatedSecond} needs. */
  AlertHistory advanceTo(long evaluatedSecond) {
    return predecessors.isEmpty() && substitutions == null
        ? this
        : withRanges(
            predecessors.stream()
                .filter(predecessor -> predecessor.endSecond() > evaluatedSecond)
                .toList(),
            listSubstitutions().stream()
                .filter(substitution -> substitution.endSecond() > evaluatedSecond)
                .toList());
  }

  private List<Substitution> listSubstitutions() {
    return substitutions == null ? List.of() : substitutions;
  }

  private AlertHistory withRanges(
      List<Predecessor> nextPredecessors, List<Substitution> nextSubstitutions) {
    return new AlertHistory(
        misplacedSecond,
        restartSecond,
        knownKeys,
        nextPredecessors,
        nextSubstitutions.isEmpty() ? null : nextSubstitutions);
  }
}
