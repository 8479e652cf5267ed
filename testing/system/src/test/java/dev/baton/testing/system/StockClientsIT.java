package dev.baton.testing.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.ProcessCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Unmodified client libraries. Each test starts and ends with all partitions on blue. */
class StockClientsIT {
  private static final int PARTITION_COUNT = 4;

  @RegisterExtension static final ProcessCluster cluster = new ProcessCluster();

  @BeforeAll
  static void startCluster() throws Exception {
    NodeJsClients.installPackages(cluster.local().getLogFile("npm"));
    cluster.startCluster(new LocalOptions().setPartitionCount(PARTITION_COUNT));
  }

  @Test
  void everyEventIsStoredOnceThroughASwitchAndARollback() throws Exception {
    IngestTenant tenant = new IngestTenant(cluster, "switch", PARTITION_COUNT);
    try (JavaSdkClient grpc = JavaSdkClient.startGrpc(tenant.getUrl("ingest-1"), tenant.key());
        JavaSdkClient http = JavaSdkClient.startHttp(tenant.getUrl("ingest-2"), tenant.key());
        NodeJsClients nodeJs =
            new NodeJsClients(
                tenant.getUrl("ingest-3"), tenant.key(), cluster.local().getLogFile("node-js"))) {
      waitForEvents(tenant, 2 + NodeJsClients.DATASETS.size());
      rollBackSwitch(switchToGreen());
      long grpcCount = grpc.stopSending();
      long httpCount = http.stopSending();
      long nodeJsCount = nodeJs.stopSending();

      Map<String, List<JsonNode>> events = groupByDataset(tenant);
      assertJavaSdkEvents(events.get("java-grpc"), grpcCount);
      assertJavaSdkEvents(events.get("java-http"), httpCount);
      NodeJsClients.DATASETS.forEach(
          dataset -> assertEachIndexOnce(events.get(dataset).stream(), nodeJsCount));
      events.forEach((dataset, stored) ->
          assertThat(stored.stream().map(event -> event.get("epoch")).distinct())
              .as("epochs of %s", dataset)
              .hasSizeGreaterThanOrEqualTo(3));
    }
  }

  /** Tempo 3020 and Collector 9337: a transient fault was reported as permanent. */
  @Test
  void exportersDropNothingWhenALogServerAndAWriterDieDuringASwitch() throws Exception {
    IngestTenant tenant = new IngestTenant(cluster, "crash", PARTITION_COUNT);
    String writer = cluster.admin().getPartition(PARTITION_COUNT - 1).required("writer").asText();
    String url = tenant.getUrl(writer.equals("ingest-1") ? "ingest-2" : "ingest-1");
    List<String> faultTargets = List.of(writer, writer.replace("ingest", "blue"));
    try (JavaSdkClient grpc = JavaSdkClient.startGrpc(url, tenant.key());
        JavaSdkClient http = JavaSdkClient.startHttp(url, tenant.key())) {
      waitForEvents(tenant, 2);
      String id = cluster.admin().startSlowSwitch("green");
      cluster.nodes().killNodes(faultTargets);
      cluster.nodes().startNodes(faultTargets);
      cluster.admin().completeSwitch(id);
      rollBackSwitch(id);
      long grpcCount = grpc.stopSending();
      long httpCount = http.stopSending();

      Map<String, List<JsonNode>> events = groupByDataset(tenant);
      assertJavaSdkEvents(events.get("java-grpc"), grpcCount);
      assertJavaSdkEvents(events.get("java-http"), httpCount);
    }
  }

  /** otelite 254: a request whose response was lost was stored again when it was resent. */
  @Test
  void resendThroughAnotherNodeAfterASwitchIsStoredOnce() throws IOException {
    IngestTenant tenant = new IngestTenant(cluster, "resend", PARTITION_COUNT);
    String body =
        "{\"resourceSpans\":[{\"scopeSpans\":[{\"spans\":[{\"spanId\":\"eee19b7ec3c1b174\"}]}]}]}";
    URI url = URI.create(tenant.getUrl("ingest-1"));
    try (Socket unread = new Socket(url.getHost(), url.getPort())) {
      unread
          .getOutputStream()
          .write(
              String.join(
                      "\r\n",
                      "POST /v1/traces HTTP/1.1",
                      "X-Honeycomb-Team: " + tenant.key(),
                      "Content-Type: application/json",
                      "Content-Length: " + body.length(),
                      "",
                      body)
                  .getBytes(UTF_8));
      waitForEvents(tenant, 1);
    }
    String id = switchToGreen();
    assertThat(
            tenant
                .postBody(
                    "ingest-2",
                    "/v1/traces",
                    body.getBytes(UTF_8),
                    "Content-Type",
                    "application/json")
                .join()
                .statusCode())
        .isEqualTo(200);
    rollBackSwitch(id);
    assertThat(tenant.listEvents()).hasSize(1);
  }

  @Test
  void countersAndHistogramsGiveWhatTheSdksRecorded() throws Exception {
    IngestTenant tenant = new IngestTenant(cluster, "metrics", PARTITION_COUNT);
    StockMetrics.sendWithJavaSdk(tenant.getUrl("ingest-1"), tenant.key());
    NodeJsClients.sendMetrics(
        tenant.getUrl("ingest-2"), tenant.key(), cluster.local().getLogFile("node-js-metrics"));

    assertThat(groupByDataset(tenant)).containsOnlyKeys(StockMetrics.DATASETS);
    ApiClient queries =
        cluster.client().connectRole(ClusterFile.QUERY, tenant.environment().queryKey());
    StockMetrics.DATASETS.forEach(dataset -> StockMetrics.assertAnswers(queries, dataset));

    Map<String, Object> trigger =
        Map.of(
            "name",
            "orders",
            "threshold",
            Map.of("op", ">", "value", 0),
            "query",
            Map.of("calculations", List.of(Map.of("op", "SUM", "column", "orders"))));
    assertThat(queries.post("/1/triggers/java-delta", trigger).has("id")).isTrue();
    cluster.assertTimeBound(
        "the trial of a rule within its timeout",
        () ->
            assertThatThrownBy(() -> queries.post("/1/triggers/java-cumulative", trigger))
                .hasMessageContainingAll("HTTP 400", "delta temporality"));
  }

  private static String switchToGreen() {
    String id = cluster.admin().startSwitch(Map.of("target", "green"));
    cluster.admin().completeSwitch(id);
    return id;
  }

  private static void rollBackSwitch(String id) {
    cluster.admin().controlSwitch(id, "rollback");
    cluster.admin().waitForState(id, "rolled_back");
  }

  private static void waitForEvents(IngestTenant tenant, int datasetCount) {
    Conditions.waitUntil(
        "every client has sent",
        Duration.ofMinutes(2),
        () -> groupByDataset(tenant).size() == datasetCount);
  }

  private static Map<String, List<JsonNode>> groupByDataset(IngestTenant tenant) {
    return tenant.listEvents().stream()
        .collect(Collectors.groupingBy(event -> event.required("dataset").asText()));
  }

  private static void assertJavaSdkEvents(List<JsonNode> events, long operationCount) {
    for (String signal : List.of("trace", "log")) {
      assertEachIndexOnce(
          events.stream()
              .filter(event -> event.at("/data/meta.signal_type").asText().equals(signal)),
          operationCount);
    }
    assertThat(events.stream().mapToLong(event -> event.at("/data/operations").asLong()).sum())
        .isEqualTo(operationCount);
  }

  private static void assertEachIndexOnce(Stream<JsonNode> events, long count) {
    assertThat(
            events.mapToLong(event -> event.requiredAt("/data/index").asLong()).sorted().toArray())
        .isEqualTo(LongStream.range(0, count).toArray());
  }
}
