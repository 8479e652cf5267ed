package dev.baton.verify.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.client.ApiException;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.client.HttpClients;
import dev.baton.common.Json;
import dev.baton.common.Service;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.NodePool;
import dev.baton.verify.api.TaskGroup;
import dev.baton.verify.check.TimeBounds;
import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.check.Violations;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.ProbeFields;
import dev.baton.verify.history.TestEnvironment;
import dev.baton.verify.probe.EntryNodeTracker.Outcome;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Sends batches as a client behind a load balancer would. While a batch has no ack, further
 * attempts go to other zones and the earlier ones stay open. A frozen entry node therefore costs
 * one retry interval, whereas a stalled partition delays every attempt. Thread-safe.
 */
public final class ProbeSender implements Service {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration LONG_RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_OPEN_ATTEMPTS = 3;

  private final HttpClient http;
  private final NodePool ingestNodes;
  private final Violations violations;
  private final EntryNodeTracker entryNodes = new EntryNodeTracker();
  private final Map<String, Long> lastAnswerNsByNode = new ConcurrentHashMap<>();
  private final TaskGroup attempts = new TaskGroup();

  public ProbeSender(ClusterClient cluster, Violations violations) {
    http = cluster.http();
    ingestNodes = new NodePool(cluster, ClusterFile.INGEST);
    this.violations = violations;
  }

  public EntryNodeTracker getEntryNodes() {
    return entryNodes;
  }

  /**
   * Returns the position of the first ack, or nothing if interrupted. {@code onAck} gets every ack,
   * late ones included.
   */
  Optional<LogPosition> sendUntilAcked(
      TestEnvironment environment, ProbeBatch batch, Consumer<LogPosition> onAck) {
    CompletableFuture<LogPosition> firstAck = new CompletableFuture<>();
    List<ClusterFile.Node> openNodes = new CopyOnWriteArrayList<>();
    Deadline stallBound = Deadline.after(TimeBounds.MAX_STALL);
    List<ClusterFile.Node> lastTried = List.of();
    long lastSentNs = System.nanoTime();
    while (true) {
      if (needsAnotherAttempt(openNodes, lastSentNs)) {
        lastSentNs = System.nanoTime();
        ClusterFile.Node node = ingestNodes.selectNode(openNodes.isEmpty() ? lastTried : openNodes);
        lastTried = List.of(node);
        openNodes.add(node);
        attempts.startTask(() -> {
          sendAttempt(node, environment, batch).ifPresent(onAck.andThen(firstAck::complete));
          openNodes.remove(node);
        });
      }
      try {
        return Optional.of(
            firstAck.get(
                (stallBound.isExpired() ? LONG_RETRY_INTERVAL : RETRY_INTERVAL).toMillis(),
                TimeUnit.MILLISECONDS));
      } catch (TimeoutException | ExecutionException _) {
        // The next iteration starts another attempt.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return Optional.empty();
      }
    }
  }

  @Override
  public void close() {
    attempts.close();
    ingestNodes.close();
  }

  /** Attempts at a node that is slow but alive would only add to its load, so they wait longer. */
  private boolean needsAnotherAttempt(List<ClusterFile.Node> openNodes, long lastSentNs) {
    boolean isAnyAlive =
        openNodes.stream()
            .anyMatch(
                node -> lastAnswerNsByNode.getOrDefault(node.name(), Long.MIN_VALUE) > lastSentNs);
    return openNodes.size() < MAX_OPEN_ATTEMPTS
        && (!isAnyAlive || System.nanoTime() - lastSentNs >= LONG_RETRY_INTERVAL.toNanos());
  }

  private Optional<LogPosition> sendAttempt(
      ClusterFile.Node node, TestEnvironment environment, ProbeBatch batch) {
    HttpRequest.Builder request =
        HttpClients.createRequest(node.url() + "/1/batch/" + ProbeFields.DATASET, ATTEMPT_TIMEOUT)
            .header("X-Honeycomb-Team", environment.ingestKey())
            .POST(HttpRequest.BodyPublishers.ofByteArray(batch.encodeBody()));
    batch.getIdempotencyKey().ifPresent(key -> request.header("Idempotency-Key", key));
    long sentNs = System.nanoTime();
    Optional<LogPosition> position = Optional.empty();
    Outcome outcome;
    try {
      position = parseAck(node, batch, HttpClients.sendRequest(http, request.build()));
      lastAnswerNsByNode.put(node.name(), System.nanoTime());
      outcome = position.isPresent() ? Outcome.ACKED : Outcome.REFUSED;
    } catch (IOException _) {
      outcome = Outcome.UNANSWERED;
    }
    if (!Thread.currentThread().isInterrupted()) {
      entryNodes.recordAttempt(node.name(), environment.name(), outcome, sentNs, System.nanoTime());
    }
    return position;
  }

  private Optional<LogPosition> parseAck(
      ClusterFile.Node node, ProbeBatch batch, HttpResponse<byte[]> response) {
    if (ApiException.isRetryable(response.statusCode())
        && response.headers().firstValue("Retry-After").isPresent()) {
      return Optional.empty();
    }
    Optional<LogPosition> position =
        response.headers().firstValue("Baton-Position").flatMap(LogPosition::parseHeader);
    if (response.statusCode() == 200
        && position.isPresent()
        && countAcceptedEvents(response.body()) == batch.eventCount()) {
      return position;
    }
    violations.addViolation(
        Kind.FINAL_REFUSAL,
        "%s: the answer of %s is neither an ack nor a retryable refusal: status %d, headers %s, body %s"
            .formatted(
                Instant.now(),
                node.name(),
                response.statusCode(),
                response.headers().map(),
                new String(response.body(), UTF_8)));
    return Optional.empty();
  }

  private static long countAcceptedEvents(byte[] body) {
    try {
      return Json.MAPPER
          .readTree(body)
          .valueStream()
          .filter(entry -> entry.path("status").asInt() == 202)
          .count();
    } catch (IOException _) {
      return 0;
    }
  }
}
