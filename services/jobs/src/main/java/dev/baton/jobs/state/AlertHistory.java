package dev.baton.jobs.state;

import dev.baton.jobs.rule.AlertPolicy;
import dev.baton.jobs.rule.Rule;
import java.util.List;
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
    List<Predecessor> predecessors) {
  static final AlertHistory EMPTY = new AlertHistory(null, 0, List.of(), List.of());
  static final int MAX_KNOWN_KEY_BYTES = 256 << 10;
  private static final int KEY_OVERHEAD_BYTES = 48;
  private static final int MAX_PREDECESSOR_COUNT = 4;

  /** An alert of an earlier revision, which applies up to {@code endSecond}. */
  record Predecessor(Rule rule, int alertIndex, long endSecond) {}

  /** Returns the policy that applied at {@code second}. */
  AlertPolicy selectPolicy(long second, AlertPolicy current) {
    for (Predecessor predecessor : predecessors) {
      if (second <= predecessor.endSecond()) {
        return predecessor.rule().listAlerts().get(predecessor.alertIndex());
      }
    }
    return current;
  }

  static long estimateKeyBytes(String key) {
    return (long) KEY_OVERHEAD_BYTES + key.length();
  }

  AlertHistory withRestart(long second) {
    return new AlertHistory(misplacedSecond, second, knownKeys, predecessors);
  }

  AlertHistory withMisplacement(long second) {
    return new AlertHistory(second, restartSecond, knownKeys, predecessors);
  }

  AlertHistory withoutKeys() {
    return new AlertHistory(misplacedSecond, restartSecond, List.of(), predecessors);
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
        misplacedSecond, restartSecond, List.copyOf(merged.subList(0, count)), predecessors);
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
            .toList());
  }

  /** Drops what no evaluation after {@code evaluatedSecond} needs. */
  AlertHistory advanceTo(long evaluatedSecond) {
    return predecessors.isEmpty()
        ? this
        : new AlertHistory(
            misplacedSecond,
            restartSecond,
            knownKeys,
            predecessors.stream()
                .filter(predecessor -> predecessor.endSecond() > evaluatedSecond)
                .toList());
  }
}
