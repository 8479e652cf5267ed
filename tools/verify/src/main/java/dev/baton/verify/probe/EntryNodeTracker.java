package dev.baton.verify.probe;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Tracks each ingest node as a client without a load balancer would see it. Retries through other
 * nodes hide a node that fails alone; this record does not. Thread-safe.
 */
public final class EntryNodeTracker {
  private final Map<String, Summary> summaries = new TreeMap<>();
  private final Map<Target, Long> failingSinceNs = new HashMap<>();
  private final Map<Target, Long> lastAckNs = new HashMap<>();

  /**
   * The attempts through one node.
   *
   * @param longestStallMs the longest time for which the node held, refused or left unanswered all
   *     attempts for one environment
   */
  public record Summary(long refusedCount, long unansweredCount, long longestStallMs) {
    private Summary mergeWith(Summary other) {
      return new Summary(
          refusedCount + other.refusedCount,
          unansweredCount + other.unansweredCount,
          Math.max(longestStallMs, other.longestStallMs));
    }
  }

  enum Outcome {
    ACKED,
    REFUSED,
    UNANSWERED
  }

  private record Target(String node, String environment) {}

  synchronized void recordAttempt(
      String node, String environment, Outcome outcome, long sentNs, long endNs) {
    Target target = new Target(node, environment);
    long startNs =
        Math.max(
            Math.min(failingSinceNs.getOrDefault(target, sentNs), sentNs),
            lastAckNs.getOrDefault(target, Long.MIN_VALUE));
    if (outcome == Outcome.ACKED) {
      failingSinceNs.remove(target);
      lastAckNs.put(target, endNs);
      // Nothing is known of the time between the last failure and this attempt.
      startNs = Math.max(startNs, sentNs);
    } else {
      failingSinceNs.put(target, startNs);
    }
    summaries.merge(
        node,
        new Summary(
            outcome == Outcome.REFUSED ? 1 : 0,
            outcome == Outcome.UNANSWERED ? 1 : 0,
            TimeUnit.NANOSECONDS.toMillis(endNs - startNs)),
        Summary::mergeWith);
  }

  public synchronized Map<String, Summary> getSummaries() {
    return new TreeMap<>(summaries);
  }
}
