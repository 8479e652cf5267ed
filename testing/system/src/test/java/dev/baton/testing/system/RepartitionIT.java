package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.Json;
import dev.baton.common.ThreadEventLoop;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ClusterAdmin;
import dev.baton.testing.harness.ContinuousSwitch;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.DigestQuery;
import dev.baton.verify.api.ParallelCalls;
import dev.baton.verify.api.TaskGroup;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.TestEnvironment;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Environments change their partitions under load, and their usage stays exact. */
class RepartitionIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int BATCH_COUNT = 100;
  private static final int BATCH_SIZE = 5;

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  /** The first ack of each batch of the environment "shop", by idempotency key. */
  private final Map<String, LogPosition> acks = new HashMap<>();

  @Test
  void resendsAnswersAndUsageStayExactThroughResizesASwitchAndAFrozenZone() throws Exception {
    cluster.startCluster(new LocalOptions().setPartitionCount(6));
    ClusterAdmin admin = cluster.admin();
    NodeFaults nodes = cluster.nodes();
    CheckedLoad load = cluster.startLoad();
    IngestTenant shop = new IngestTenant(cluster, "shop", 1);
    List<String> ingestNodes = nodes.listRole(ClusterFile.INGEST);
    ContinuousSwitch switches = new ContinuousSwitch(admin);
    for (int width : List.of(1, 3, 2)) {
      switches.waitUntilMidSwitch();
      resizeAndSend(shop, width, ingestNodes.getFirst());
      resendBatches(shop, ingestNodes.getLast());
    }
    switches.completeSwitch();

    // These nodes miss the change, and resume with a stale map that no controller corrects.
    String queryNode = nodes.listRole(ClusterFile.QUERY).getLast();
    List<String> frozen =
        nodes.listZone(cluster.client().file().getNode(queryNode).zone()).stream()
            .filter(name -> !nodes.listRole(ClusterFile.CONTROLLER).contains(name))
            .toList();
    nodes.freezeNodes(frozen);
    resizeAndSend(
        shop,
        5,
        ingestNodes.stream().filter(name -> !frozen.contains(name)).findFirst().orElseThrow());
    load.beginOutage();
    List<String> controllers = nodes.listRole(ClusterFile.CONTROLLER);
    nodes.killNodes(controllers);
    nodes.resumeNodes(frozen);
    ApiClient queries =
        cluster.client().connectUrl(shop.getUrl(queryNode), shop.environment().queryKey());
    assertThat(countEvents(queries)).isEqualTo((long) acks.size() * BATCH_SIZE);
    resendBatches(shop, ingestNodes.stream().filter(frozen::contains).findFirst().orElseThrow());

    nodes.startNodes(controllers);
    nodes.killNodes(ingestNodes);
    nodes.startNodes(ingestNodes);
    load.endOutage();
    resendBatches(shop, ingestNodes.getFirst());
    JsonNode usage = getUsage("shop");
    assertThat(usage.required("acked_events").asLong())
        .isEqualTo((long) acks.size() * BATCH_SIZE)
        .isEqualTo(countEvents(queries));
    assertThat(usage.required("query_seconds").asDouble()).isPositive();
    assertThat(load.assertPromises().probes().resizeCount()).isPositive();
  }

  @Test
  void surgeWidensAnEnvironmentAndAQuotaRefusesTheExcess() throws Exception {
    cluster.startCluster(new LocalOptions().setPartitionCount(6));
    String directory = "--dir=" + cluster.getDirectory();
    IngestTenant surge =
        new IngestTenant(
            cluster,
            Json.MAPPER.convertValue(
                cluster
                    .admin()
                    .post("/admin/environments", List.of(Map.of("name", "surge")))
                    .get(0),
                TestEnvironment.class));
    String node = cluster.nodes().listRole(ClusterFile.INGEST).getFirst();
    AtomicLong batchCount = new AtomicLong();
    long startMs = ThreadEventLoop.readMonotonicMs();
    try (TaskGroup senders = new TaskGroup()) {
      for (int index = 0; index < 4; index++) {
        senders.repeatTask(
            Duration.ofMillis(400),
            () -> postBatch(surge, node, "surge-" + batchCount.incrementAndGet(), 5_000).join());
      }
      Conditions.waitUntil(
          "the environment has widened",
          TIMEOUT,
          () ->
              cluster.admin().get("/admin/environments/surge").required("write_partitions").size()
                  > 1);
      long elapsedMs = ThreadEventLoop.readMonotonicMs() - startMs;
      cluster.logStep("widened " + elapsedMs + " ms after the surge began");
      cluster.assertTimeBound("widening", () -> assertThat(elapsedMs).isLessThanOrEqualTo(5_000));
      assertThat(cluster.runCommand("status", directory).output())
          .contains("Busiest environments: surge");
    }

    assertThat(
            cluster
                .runCommand("environment", "update", "surge", "--no-auto-partition", directory)
                .output())
        .contains("false");
    assertThat(cluster.runCommand("environment", "resize", "surge", "1", directory).exitCode())
        .isZero();
    assertThat(cluster.admin().get("/admin/environments/surge").required("write_partitions"))
        .hasSize(1);

    IngestTenant limited = new IngestTenant(cluster, "limited", 1);
    cluster.runCommand("environment", "update", "limited", "--max-events-per-second=1", directory);
    sendBatch(limited, node, "within-quota", 1_000);
    HttpResponse<String> refusal = postBatch(limited, node, "above-quota", 1).join();
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.body()).contains("max_events_per_second of 1");
    assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
    assertThat(postBatch(limited, node, "within-quota", 1_000).join().statusCode()).isEqualTo(200);
    assertThat(getUsage("limited").required("refused_requests").asLong()).isPositive();
    assertThat(cluster.runCommand("usage", directory).output()).contains("ACKED_EVENTS", "surge");
  }

  private void resizeAndSend(IngestTenant tenant, int width, String node) {
    long startMs = ThreadEventLoop.readMonotonicMs();
    JsonNode resized =
        cluster
            .admin()
            .post("/admin/environments/shop/partitions", Map.of("partition_count", width));
    cluster.logStep(
        "resized to " + width + " in " + (ThreadEventLoop.readMonotonicMs() - startMs) + " ms");
    List<String> keys =
        IntStream.range(0, BATCH_COUNT).mapToObj(index -> width + "-" + index).toList();
    List<LogPosition> positions =
        ParallelCalls.mapAll(keys, 16, key -> sendBatch(tenant, node, key, BATCH_SIZE));
    IntStream.range(0, BATCH_COUNT)
        .forEach(index -> acks.put(keys.get(index), positions.get(index)));
    assertThat(positions.stream().map(LogPosition::partition).distinct().sorted())
        .hasSize(width)
        .containsExactlyElementsOf(
            resized.required("write_partitions").valueStream().map(JsonNode::asInt).toList());
  }

  private void resendBatches(IngestTenant tenant, String node) {
    ParallelCalls.runAll(
        List.copyOf(acks.keySet()),
        16,
        key ->
            assertThat(sendBatch(tenant, node, key, BATCH_SIZE).partition())
                .isEqualTo(acks.get(key).partition()));
  }

  private long countEvents(ApiClient queries) {
    return DigestQuery.getEventCount(
        Deadline.after(TIMEOUT)
            .retryCall(() -> DigestQuery.runQuery(queries, List.copyOf(acks.values()), null)));
  }

  private JsonNode getUsage(String name) {
    return cluster
        .admin()
        .get("/admin/usage")
        .valueStream()
        .filter(usage -> usage.required("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static LogPosition sendBatch(
      IngestTenant tenant, String node, String key, int eventCount) {
    HttpResponse<String> response =
        Deadline.after(TIMEOUT)
            .pollUntil(
                () -> postBatch(tenant, node, key, eventCount).exceptionally(_ -> null).join(),
                reply -> reply != null && !ApiException.isRetryable(reply.statusCode()));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response
        .headers()
        .firstValue("Baton-Position")
        .flatMap(LogPosition::parseHeader)
        .orElseThrow();
  }

  private static CompletableFuture<HttpResponse<String>> postBatch(
      IngestTenant tenant, String node, String key, int eventCount) {
    return tenant.postBody(
        node,
        "/1/batch/orders",
        Json.toBytes(Collections.nCopies(eventCount, Map.of("data", Map.of("key", key)))),
        "Content-Type",
        "application/json",
        "Idempotency-Key",
        key);
  }
}
