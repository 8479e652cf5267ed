package dev.baton.verify.check;

import static java.util.Objects.requireNonNull;

import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.Coverage;
import dev.baton.verify.history.EnvironmentHistory;
import dev.baton.verify.history.QueryAnswer;
import dev.baton.verify.history.SentBatch;
import dev.baton.verify.history.StoredEvent;
import dev.baton.verify.history.TestEnvironment;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks promise 3: each answer is that of the prefixes that it reports, and they are recent. */
final class AnswerCheck {
  private final TestEnvironment environment;
  private final Map<Integer, PartitionPrefixes> partitions = new TreeMap<>();
  private final TimeBounds bounds;
  private final Violations violations;

  private AnswerCheck(TestEnvironment environment, TimeBounds bounds, Violations violations) {
    this.environment = environment;
    this.bounds = bounds;
    this.violations = violations;
  }

  /** {@code stored} maps each partition of the environment to its final events. */
  static void checkAnswers(
      EnvironmentHistory history,
      Map<Integer, List<StoredEvent>> stored,
      TimeBounds bounds,
      Violations violations) {
    AnswerCheck check = new AnswerCheck(history.environment(), bounds, violations);
    Map<Long, Long> ackedNsByBatch =
        history.batches().stream()
            .filter(SentBatch::isAcked)
            .collect(Collectors.toMap(SentBatch::id, SentBatch::ackedNs));
    stored.forEach((partition, events) ->
        check.partitions.put(partition, new PartitionPrefixes(events, ackedNsByBatch)));
    history.answers().forEach(check::checkAnswer);
  }

  private void checkAnswer(QueryAnswer answer) {
    List<Integer> covered =
        answer.coverage().stream().map(entry -> entry.end().partition()).sorted().toList();
    if (!covered.equals(
        partitions.keySet().stream()
            .filter(partition ->
                environment.partitions().contains(partition) || covered.contains(partition))
            .toList())) {
      reportViolation(
          Kind.WRONG_COVERAGE,
          answer,
          "expected one entry for each of partitions " + partitions.keySet());
      return;
    }
    // An answer may lack a partition that was added later, as it may lack recent events.
    partitions.keySet().stream()
        .filter(partition -> !covered.contains(partition))
        .forEach(partition -> checkFreshness(answer, partition, 0));
    long expectedCount = 0;
    long expectedSum = 0;
    for (Coverage coverage : answer.coverage()) {
      PartitionPrefixes prefixes = requireNonNull(partitions.get(coverage.end().partition()));
      int length = prefixes.countEventsBelow(coverage.sequence());
      expectedCount += length;
      expectedSum += prefixes.sumFingerprints(length);
      checkPrefix(answer, coverage, prefixes, length);
    }
    if (answer.eventCount() != expectedCount || answer.fingerprintSum() != expectedSum) {
      reportViolation(
          Kind.WRONG_ANSWER,
          answer,
          "the covered events have count %d and sum %d".formatted(expectedCount, expectedSum));
    }
    if (!coversRequestedMinimum(answer)) {
      reportViolation(Kind.WRONG_COVERAGE, answer, "coverage is below the requested minimum");
    }
  }

  private void checkPrefix(
      QueryAnswer answer, Coverage coverage, PartitionPrefixes prefixes, int length) {
    if (prefixes.endsInsideBatch(length)) {
      reportViolation(Kind.SPLIT_BATCH, answer, coverage + " ends inside a batch");
    } else if (!prefixes.isBoundedBy(length, coverage.end())) {
      reportViolation(
          Kind.WRONG_COVERAGE,
          answer,
          "position and sequence of " + coverage + " bound different events");
    }
    checkFreshness(answer, coverage.end().partition(), length);
  }

  private void checkFreshness(QueryAnswer answer, int partition, int length) {
    OptionalLong ackedNs = requireNonNull(partitions.get(partition)).findFirstAckAfter(length);
    if (ackedNs.isPresent() && bounds.isOverdue(ackedNs.getAsLong(), answer.sentNs())) {
      reportViolation(
          Kind.STALE_ANSWER,
          answer,
          "an event of partition %d that was acked %d ms before the query is missing"
              .formatted(
                  partition, TimeUnit.NANOSECONDS.toMillis(answer.sentNs() - ackedNs.getAsLong())));
    }
  }

  private static boolean coversRequestedMinimum(QueryAnswer answer) {
    return answer.minPositions().stream()
            .allMatch(position -> Coverage.isCovered(answer.coverage(), position))
        && answer.minCoverage().stream()
            .allMatch(minimum ->
                Coverage.findPartition(answer.coverage(), minimum.end().partition())
                    .filter(actual -> actual.sequence() >= minimum.sequence())
                    .isPresent());
  }

  private void reportViolation(Kind kind, QueryAnswer answer, String detail) {
    violations.addViolation(kind, environment + ": " + detail + ": " + answer);
  }
}
