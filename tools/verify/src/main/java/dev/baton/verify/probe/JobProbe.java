package dev.baton.verify.probe;

import dev.baton.client.ApiException;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.RuleHandle;
import dev.baton.verify.check.ClusterCheck;
import dev.baton.verify.check.Violation;
import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.ProbeFields;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** An SLO and a trigger on one environment, and the counts that they must reach. Thread-safe. */
final class JobProbe {
  private static final Duration MAX_MEASURED_LAG = Duration.ofMinutes(5);

  private final ProbeContext context;
  private final RuleHandle slo;
  private final RuleHandle trigger;
  private long ackedCount;
  private long ackedGoodCount;

  JobProbe(ProbeContext context, TestEnvironment environment, Deadline deadline) {
    this.context = context;
    slo =
        RuleHandle.createRule(
            context.queryNodes(),
            environment,
            "/1/slos/" + ProbeFields.DATASET,
            RuleHandle.defineSlo(
                "probe",
                filterFingerprint(">=", 0),
                filterFingerprint("<", ProbeBatch.GOOD_FINGERPRINT_LIMIT)),
            deadline);
    trigger =
        RuleHandle.createRule(
            context.queryNodes(),
            environment,
            "/1/triggers/" + ProbeFields.DATASET,
            RuleHandle.defineTrigger(
                "probe",
                Map.of("op", "COUNT"),
                filterFingerprint(">=", ProbeBatch.GOOD_FINGERPRINT_LIMIT),
                Integer.MAX_VALUE),
            deadline);
  }

  void awaitActive(Deadline deadline) {
    slo.awaitActive(context.queryNodes(), deadline);
    trigger.awaitActive(context.queryNodes(), deadline);
  }

  void deleteRules(Deadline deadline) {
    slo.deleteRule(context.queryNodes(), deadline);
    trigger.deleteRule(context.queryNodes(), deadline);
  }

  synchronized void recordAck(ProbeBatch batch) {
    ackedCount += batch.eventCount();
    ackedGoodCount += ProbeBatch.countGoodEvents(batch.streamFingerprints());
  }

  /** Waits until both jobs have counted all events that are acked now. */
  void measureLag(LogPosition position, long ackedNs) {
    Deadline deadline = Deadline.after(MAX_MEASURED_LAG);
    try {
      getAckedCounts()
          .forEach((rule, expectedCounts) ->
              rule.awaitCounts(context.queryNodes(), expectedCounts, deadline));
    } catch (ApiException | UnavailableException e) {
      if (e instanceof ApiException refusal && !refusal.isRetryable()) {
        context
            .violations()
            .addViolation(Violation.Kind.WRONG_JOB_COUNT, Instant.now() + ": " + e.getMessage());
      }
    }
    if (!Thread.currentThread().isInterrupted()) {
      context.jobLag().addSample(position.partition(), ackedNs, System.nanoTime());
    }
  }

  void checkCounts(ClusterCheck check, long[] storedFingerprints) {
    computeCounts(
            storedFingerprints.length,
            ProbeBatch.countGoodEvents(LongStream.of(storedFingerprints)))
        .forEach(check::checkRule);
  }

  private synchronized Map<RuleHandle, Map<String, Long>> getAckedCounts() {
    return computeCounts(ackedCount, ackedGoodCount);
  }

  private Map<RuleHandle, Map<String, Long>> computeCounts(long totalCount, long goodCount) {
    return Map.of(
        slo,
        Map.of("total_count", totalCount, "good_count", goodCount),
        trigger,
        Map.of("matched_count", totalCount - goodCount));
  }

  private static List<Map<String, Object>> filterFingerprint(String operator, int value) {
    return List.of(RuleHandle.defineFilter(EventIdentity.FINGERPRINT_FIELD, operator, value));
  }
}
