package dev.baton.verify.probe;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.DigestQuery;
import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.Coverage;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.QueryAnswer;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Queries one environment after an ack until the answer covers it, and records every answer. */
final class QueryProbe {
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_TIMEOUT_FACTOR = 5;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ProbeContext context;
  private final TestEnvironment environment;
  private final List<QueryAnswer> answers = Collections.synchronizedList(new ArrayList<>());
  private volatile long newestCoveredAckNs = Long.MIN_VALUE;

  QueryProbe(ProbeContext context, TestEnvironment environment) {
    this.context = context;
    this.environment = environment;
  }

  long getNewestCoveredAckNs() {
    return newestCoveredAckNs;
  }

  List<QueryAnswer> getAnswers() {
    return List.copyOf(answers);
  }

  /**
   * The first query is a plain one, as a dashboard would send; later ones wait for {@code
   * position}.
   */
  void measureFreshness(LogPosition position, long ackedNs) {
    JsonNode reply = null;
    int failureCount = 0;
    while (reply == null || !Coverage.isCovered(Coverage.parseReply(reply), position)) {
      if (Thread.currentThread().isInterrupted()) {
        return;
      }
      try {
        reply =
            runQuery(
                reply == null ? List.of() : List.of(position),
                reply,
                FIRST_TIMEOUT.multipliedBy(Math.min(1 + failureCount, MAX_TIMEOUT_FACTOR)));
      } catch (ApiException | UnavailableException e) {
        if (e instanceof ApiException refusal && !refusal.isRetryable()) {
          context
              .violations()
              .addViolation(
                  Kind.WRONG_ANSWER, Instant.now() + ": " + environment + ": " + e.getMessage());
        }
        failureCount++;
        Deadline.after(RETRY_DELAY).sleepUntilExpired();
      }
    }
    long nowNs = System.nanoTime();
    if (newestCoveredAckNs != Long.MIN_VALUE) {
      context.bounds().recordPossibleStaleness(newestCoveredAckNs, nowNs);
    }
    newestCoveredAckNs = ackedNs;
    context.freshness().addSample(position.partition(), ackedNs, nowNs);
    if (context.bounds().isOverdue(ackedNs, nowNs)) {
      context
          .violations()
          .addViolation(
              Kind.STALE_ANSWER,
              "%s: the ack at %s became queryable after %d ms"
                  .formatted(
                      LatencyTracker.formatTime(ackedNs),
                      position,
                      TimeUnit.NANOSECONDS.toMillis(nowNs - ackedNs)));
    }
  }

  private JsonNode runQuery(
      List<LogPosition> minPositions, @Nullable JsonNode earlierReply, Duration timeout) {
    ClusterFile.Node node = context.queryNodes().selectNode();
    long sentNs = System.nanoTime();
    JsonNode reply =
        DigestQuery.runQuery(
            context.queryNodes().connectNode(node, environment).withTimeout(timeout),
            minPositions,
            earlierReply);
    answers.add(
        new QueryAnswer(
            node.name(),
            sentNs,
            minPositions,
            earlierReply == null ? List.of() : Coverage.parseReply(earlierReply),
            DigestQuery.getEventCount(reply),
            DigestQuery.getFingerprintSum(reply),
            Coverage.parseReply(reply)));
    return reply;
  }
}
