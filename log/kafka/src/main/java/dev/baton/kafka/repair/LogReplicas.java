package dev.baton.kafka.repair;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The nodes that hold a log.
 *
 * @param eligible the nodes that Kafka may elect, which for the metadata log are the voters
 * @param quorumSize any this many undamaged copies on eligible nodes include a complete one
 */
public record LogReplicas(
    String topicId, Set<Integer> replicas, Set<Integer> eligible, int quorumSize) {
  /**
   * Returns the node whose copy has every committed record that node {@code selfId} must have, or
   * nothing if {@code copies} do not prove that of any.
   *
   * @param copies by node ID, with that of {@code selfId}
   * @param hasPeerTimeoutExpired permits an intact copy to go without a comparison
   */
  OptionalInt selectCompleteCopy(
      int selfId, Map<Integer, LogState> copies, boolean hasPeerTimeoutExpired) {
    List<Integer> peers = replicas.stream().filter(id -> id != selfId).toList();
    Predicate<Integer> isUndamaged = id -> copies.containsKey(id) && !copies.get(id).hasDamage();
    boolean havePeersAllRecords =
        peers.stream().allMatch(isUndamaged)
            || peers.stream().filter(eligible::contains).filter(isUndamaged).count() >= quorumSize;
    boolean haveAllAnswered = copies.keySet().containsAll(peers);
    boolean isProven =
        havePeersAllRecords
            || switch (requireNonNull(copies.get(selfId)).integrity()) {
              case INTACT -> haveAllAnswered || hasPeerTimeoutExpired;
              case UNCERTAIN -> haveAllAnswered;
              case DAMAGED -> false;
            };
    return isProven ? selectLongestCopy(selfId, copies, isUndamaged) : OptionalInt.empty();
  }

  /** Among equals, prefers an undamaged copy on {@code selfId}, and then the earliest start. */
  static OptionalInt selectLongestCopy(
      int selfId, Map<Integer, LogState> copies, Predicate<Integer> isIncluded) {
    return copies.entrySet().stream()
        .filter(copy -> isIncluded.test(copy.getKey()))
        .max(
            Map.Entry.<Integer, LogState>comparingByValue(LogState::compareProgress)
                .thenComparing(copy -> copy.getKey() == selfId && !copy.getValue().hasDamage())
                .thenComparingLong(copy -> -copy.getValue().startOffset()))
        .map(copy -> OptionalInt.of(copy.getKey()))
        .orElse(OptionalInt.empty());
  }
}
