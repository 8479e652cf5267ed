package dev.baton.kafka.repair;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A local log and the result of its verification.
 *
 * @param isUsable whether the files are a valid prefix of the log, once the last segment is
 *     truncated to {@code lastSegmentBytes}
 * @param epochs the leader epochs of the valid batches, by first offset
 */
record VerifiedLog(
    LogDirectory directory,
    LogState state,
    boolean isUsable,
    long lastSegmentBytes,
    NavigableMap<Long, Integer> epochs) {
  static VerifiedLog ofUnusable(
      LogDirectory directory, LogState.Integrity integrity, String problem) {
    return new VerifiedLog(
        directory, LogState.ofEmpty(integrity, problem), false, 0, new TreeMap<>());
  }

  VerifiedLog withDamage(String damage) {
    return withProblem(LogState.Integrity.DAMAGED, damage);
  }

  VerifiedLog withProblem(LogState.Integrity integrity, String problem) {
    return new VerifiedLog(
        directory, state.withProblem(integrity, problem), isUsable, lastSegmentBytes, epochs);
  }

  VerifiedLog requireTopic(String topicId) {
    LogState checked = state.requireTopic(topicId);
    return checked.equals(state)
        ? this
        : ofUnusable(directory, checked.integrity(), checked.problem());
  }
}
