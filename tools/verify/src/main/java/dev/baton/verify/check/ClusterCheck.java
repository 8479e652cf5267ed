package dev.baton.verify.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiException;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Administration;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.DigestQuery;
import dev.baton.verify.api.NodePool;
import dev.baton.verify.api.ParallelCalls;
import dev.baton.verify.api.ReplicaExports;
import dev.baton.verify.api.RuleHandle;
import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.EnvironmentHistory;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.StoredEvent;
import dev.baton.verify.history.TestEnvironment;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the final state of a cluster, and checks histories against it. Thread-safe. */
public final class ClusterCheck {
  private static final int EXPORT_THREAD_COUNT = 8;

  private final Administration administration;
  private final NodePool queryNodes;
  private final TimeBounds bounds;
  private final Violations violations;
  private final Deadline deadline;

  /** Readers that have not caught up by {@code deadline} count as violations. */
  public ClusterCheck(
      Administration administration,
      NodePool queryNodes,
      TimeBounds bounds,
      Violations violations,
      Deadline deadline) {
    this.administration = administration;
    this.queryNodes = queryNodes;
    this.bounds = bounds;
    this.violations = violations;
    this.deadline = deadline;
  }

  /**
   * Compares the histories event by event with every replica, and with {@code consumerOutput} if
   * present. Returns the stored fingerprints of each environment that could be read.
   */
  public Map<TestEnvironment, long[]> checkHistories(
      List<EnvironmentHistory> histories, @Nullable Path consumerOutput) {
    ReplicaExports exports = new ReplicaExports(administration, queryNodes);
    Map<ConsumerCheck.Shard, List<StoredEvent>> expectedOutput = new ConcurrentHashMap<>();
    Map<TestEnvironment, long[]> fingerprints = new ConcurrentHashMap<>();
    ParallelCalls.runAll(
        histories,
        EXPORT_THREAD_COUNT,
        history -> {
          try {
            Map<Integer, List<StoredEvent>> stored = new TreeMap<>();
            for (int partition : administration.listPartitions(history.environment())) {
              stored.put(
                  partition,
                  LogCheck.compareReplicas(
                      history.environment(),
                      exports.exportReplicas(history, partition, deadline),
                      violations));
            }
            LogCheck.checkEvents(history, stored, violations);
            AnswerCheck.checkAnswers(history, stored, bounds, violations);
            fingerprints.put(
                history.environment(),
                stored.values().stream()
                    .flatMap(List::stream)
                    .mapToLong(StoredEvent::fingerprint)
                    .toArray());
            if (consumerOutput != null) {
              stored.forEach((partition, events) ->
                  expectedOutput.put(
                      new ConsumerCheck.Shard(history.environment().name(), partition), events));
            }
          } catch (UnavailableException e) {
            violations.addViolation(
                Kind.REPLICA_UNAVAILABLE, history.environment() + ": " + e.getMessage());
          }
        });
    if (consumerOutput != null) {
      ConsumerCheck.checkOutput(consumerOutput, expectedOutput, deadline, violations);
    }
    return fingerprints;
  }

  /**
   * Checks the count and the fingerprint sum of all events of {@code environment}, once {@code
   * lastAcks} are covered.
   */
  public void checkDigest(
      TestEnvironment environment,
      List<LogPosition> lastAcks,
      long expectedCount,
      long expectedSum) {
    try {
      JsonNode reply =
          deadline.retryCall(
              () -> DigestQuery.runQuery(queryNodes.connectNext(environment), lastAcks, null));
      if (DigestQuery.getEventCount(reply) != expectedCount
          || DigestQuery.getFingerprintSum(reply) != expectedSum) {
        violations.addViolation(
            Kind.WRONG_ANSWER,
            "%s: the acked events have count %d and sum %d, but the answer is %s"
                .formatted(environment, expectedCount, expectedSum, reply.path("results")));
      }
    } catch (ApiException | UnavailableException e) {
      violations.addViolation(Kind.REPLICA_UNAVAILABLE, environment + ": " + e.getMessage());
    }
  }

  /**
   * {@code expectedCounts} maps fields of the rule's status, such as {@code total_count}, to their
   * final values.
   */
  public void checkRule(RuleHandle rule, Map<String, Long> expectedCounts) {
    String actual;
    try {
      JsonNode status = rule.awaitCounts(queryNodes, expectedCounts, deadline);
      if (expectedCounts.entrySet().stream()
          .allMatch(expected -> status.path(expected.getKey()).asLong(-1) == expected.getValue())) {
        return;
      }
      actual = status.toString();
    } catch (ApiException | UnavailableException e) {
      actual = e.toString();
    }
    violations.addViolation(
        Kind.WRONG_JOB_COUNT,
        "%s: %s: expected %s but found %s"
            .formatted(rule.environment(), rule.path(), expectedCounts, actual));
  }

  public void checkAudit() {
    if (!administration.get("/admin/audit").required("consistent").asBoolean()) {
      violations.addViolation(
          Kind.INCONSISTENT_AUDIT,
          "readers disagree at an epoch boundary; \"baton audit\" names them");
    }
  }
}
