package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.config.NodeSpecification;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.UnavailableException;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * One tenant sends the largest legal batches, queries and rules at once, to nodes with the smallest
 * supported heaps. The system property {@code extreme.seed} varies them.
 */
class ExtremeLoadIT {
  private static final int PARTITION_COUNT = 2;
  private static final int RULE_COUNT = 30;
  private static final int CLIENT_COUNT = 60;

  /** Few enough that their queries reach the memory limit before the clients leave. */
  private static final int FINAL_CLIENT_COUNT = 6;

  private static final int FINAL_QUERY_COUNT = 36;
  private static final Duration QUERY_DELAY = Duration.ofMillis(300);
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("extreme.seed", 1));
  private final Map<Integer, Integer> queryCountsByStatus = new ConcurrentHashMap<>();

  @Test
  void noNodeExitsAndEveryAckedEventIsCounted() throws Exception {
    cluster.startCluster(new LocalOptions().setPartitionCount(PARTITION_COUNT));
    cluster
        .nodes()
        .restartWithHeaps(
            Map.of(
                "ingest",
                NodeSpecification.MIN_HEAP_MB,
                "controller",
                NodeSpecification.MIN_HEAP_MB,
                "query",
                NodeSpecification.MIN_QUERY_HEAP_MB,
                "job",
                NodeSpecification.MIN_HEAP_MB,
                "log",
                NodeSpecification.MIN_HEAP_MB));
    IngestTenant tenant = new IngestTenant(cluster, "extreme", PARTITION_COUNT);
    ApiClient api =
        cluster.client().connectRole(ClusterFile.QUERY, tenant.environment().queryKey());
    ExtremeInputs inputs = new ExtremeInputs(random.split());
    List<ExtremeInputs.Batch> batches = inputs.generateBatches();
    String counterPath = createRules(api, inputs);

    ExtremeInputs.Batch largestBatch = ExtremeInputs.createLargestBatch();
    sendBatch(tenant, largestBatch, 413);
    sendBatchesDuringQueries(tenant, batches);
    // The other roles must also survive what only a larger ingest node accepts.
    assertNoNodeHasExited();
    cluster.nodes().restartWithHeaps(Map.of("ingest", 1024));
    sendBatchesDuringQueries(tenant, List.of(largestBatch));
    AtomicInteger remainingCount = new AtomicInteger(FINAL_QUERY_COUNT);
    runClients(tenant, FINAL_CLIENT_COUNT, false, () -> remainingCount.getAndDecrement() > 0);

    long eventCount =
        largestBatch.eventCount()
            + batches.stream().mapToLong(ExtremeInputs.Batch::eventCount).sum();
    assertFinalCount(
        eventCount, () -> api.post("/1/query/__all__", Map.of()).at("/results/0/data/COUNT"));
    assertFinalCount(eventCount, () -> api.get(counterPath).path("matched_count"));
    assertThat(queryCountsByStatus.keySet()).contains(200).isSubsetOf(200, 400, 429, 503);
  }

  /** Returns the path of an active trigger that counts every event. */
  private String createRules(ApiClient api, ExtremeInputs inputs) {
    String counterPath =
        "/1/triggers/__all__/"
            + api.post(
                    "/1/triggers/__all__",
                    Map.of(
                        "name",
                        "counter",
                        "query",
                        Map.of(),
                        "threshold",
                        Map.of("op", ">", "value", 0)))
                .required("id")
                .asText();
    int refusedCount = 0;
    for (int index = 0; index < RULE_COUNT; index++) {
      ExtremeInputs.Request rule = inputs.generateRule("rule-" + index);
      try {
        api.post(rule.path(), rule.body());
      } catch (ApiException e) {
        assertThat(e).hasMessageContaining("limit");
        refusedCount++;
      }
    }
    cluster.logStep(refusedCount + " rules exceed the environment's limits");
    assertThat(refusedCount).isLessThan(RULE_COUNT);
    Conditions.waitUntil(
        "the counter is active",
        TIMEOUT,
        () ->
            Deadline.after(TIMEOUT)
                .retryCall(() -> api.get(counterPath))
                .path("active")
                .asBoolean());
    return counterPath;
  }

  private void sendBatchesDuringQueries(IngestTenant tenant, List<ExtremeInputs.Batch> batches) {
    CompletableFuture<Void> ingest =
        CompletableFuture.runAsync(() -> batches.forEach(batch -> sendBatch(tenant, batch, 200)));
    runClients(tenant, CLIENT_COUNT, true, () -> !ingest.isDone());
    ingest.join();
  }

  private void sendBatch(IngestTenant tenant, ExtremeInputs.Batch batch, int expectedStatus) {
    String idempotencyKey = UUID.randomUUID().toString();
    HttpResponse<String> response =
        Deadline.after(TIMEOUT)
            .pollUntil(
                () -> {
                  assertNoNodeHasExited();
                  return tenant
                      .postBody(
                          "ingest-1",
                          "/1/batch/extreme",
                          batch.body(),
                          "Content-Encoding",
                          "zstd",
                          "Idempotency-Key",
                          idempotencyKey)
                      .join();
                },
                attempt -> !ApiException.isRetryable(attempt.statusCode()));
    assertThat(response.statusCode()).withFailMessage(response::body).isEqualTo(expectedStatus);
  }

  private void runClients(
      IngestTenant tenant,
      int clientCount,
      boolean allowsSlowFilters,
      BooleanSupplier hasNextQuery) {
    try (ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
      for (int index = 0; index < clientCount; index++) {
        ApiClient node =
            cluster
                .client()
                .connectUrl(
                    tenant.getUrl("query-" + (1 + index % 3)), tenant.environment().queryKey())
                .withTimeout(CLIENT_TIMEOUT);
        ExtremeInputs inputs = new ExtremeInputs(random.split());
        clients.execute(() -> {
          while (hasNextQuery.getAsBoolean()) {
            sendQuery(node, inputs.generateQuery(allowsSlowFilters));
          }
        });
      }
    }
    cluster.logStep("queries by status: " + queryCountsByStatus);
  }

  private void sendQuery(ApiClient node, ExtremeInputs.Request query) {
    try {
      var _ = query.body() == null ? node.get(query.path()) : node.post(query.path(), query.body());
      queryCountsByStatus.merge(200, 1, Integer::sum);
    } catch (ApiException e) {
      queryCountsByStatus.merge(e.getStatus(), 1, Integer::sum);
    } catch (UnavailableException _) {
      // The client has left at its timeout.
    }
    LockSupport.parkNanos(QUERY_DELAY.toNanos());
  }

  private void assertFinalCount(long expectedCount, Supplier<JsonNode> count) {
    Conditions.waitUntil(
        "the count reaches " + expectedCount,
        TIMEOUT,
        () -> {
          assertNoNodeHasExited();
          try {
            long actualCount = count.get().asLong();
            assertThat(actualCount).isLessThanOrEqualTo(expectedCount);
            return actualCount == expectedCount;
          } catch (ApiException e) {
            assertThat(e).matches(_ -> e.isRetryable(), "is retryable");
            return false;
          }
        });
  }

  private void assertNoNodeHasExited() {
    try {
      cluster.nodes().assertRunning(cluster.nodes().listAll());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
