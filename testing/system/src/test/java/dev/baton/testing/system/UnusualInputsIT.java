package dev.baton.testing.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual but real input, from the client to the answers of queries and rules. */
class UnusualInputsIT {
  private static final int PARTITION_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension static final ProcessCluster cluster = new ProcessCluster();

  private IngestTenant tenant;
  private ApiClient queries;

  @BeforeAll
  static void startCluster() throws Exception {
    NodeJsClients.installPackages(cluster.local().getLogFile("npm"));
    cluster.startCluster(new LocalOptions().setPartitionCount(PARTITION_COUNT));
  }

  @Test
  void countsWhatJavaScriptClientsSend() throws Exception {
    createTenant("javascript");
    NodeJsClients.sendUnusualInputs(
        tenant.getUrl("ingest-1"), tenant.key(), cluster.local().getLogFile("node-js"));

    assertThat(tenant.listEvents()).hasSize(20 + 499 + 3 + 2);
    assertThat(runQuery("edge", "'breakdowns':['body.order.state','severity']"))
        .containsExactly("paid error 499", "null null 20");
    assertThat(runQuery("shop", "'breakdowns':['quota']")).containsExactly("9223372036854776000 3");
    assertThat(runQuery("team/shop", "'breakdowns':['http.status']"))
        .containsExactly("503 3", "200 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"grpc", "http"})
  void countsWhatTheJavaSdkSends(String protocol) {
    createTenant(protocol);
    String url = tenant.getUrl("ingest-2");
    sendSampledSpans(
        protocol.equals("grpc")
            ? OtlpGrpcSpanExporter.builder()
                .setEndpoint(url)
                .addHeader("x-honeycomb-team", tenant.key())
                .build()
            : OtlpHttpSpanExporter.builder()
                .setEndpoint(url + "/v1/traces")
                .addHeader("x-honeycomb-team", tenant.key())
                .build());

    assertThat(tenant.listEvents()).hasSize(2);
    assertThat(
            runQuery(
                "shop",
                "'calculations':[{'op':'COUNT'},{'op':'SUM','column':'duration_ms'}],'filters':[{'column':'trace.trace_id','op':'=','value':'935E0C7B2D6F81AA'}],'breakdowns':['error','attribute.error']"))
        .containsExactlyInAnyOrder("true card expired 4 40", "null null 4 0");
    assertThat(fetchJson("/1/traces/935e0c7b2d6f81aa").required("events")).hasSize(2);
  }

  @Test
  void queriesAndRulesReadNestedNumericText() throws IOException {
    createTenant("rules");
    JsonNode trigger =
        parseJson(
            "{'name':'slow','frequency':1,'threshold':{'op':'>','value':5},'query':{'calculations':[{'op':'MAX','column':'db.wait'}],'filters':[{'column':'trace.trace_id','op':'=','value':'935E0C7B2D6F81AA'}]}}");
    String path =
        "/1/triggers/shop/"
            + Deadline.after(TIMEOUT)
                .retryCall(() -> queries.post("/1/triggers/shop", trigger))
                .required("id")
                .asText();
    Conditions.waitUntil(
        "the trigger is active", TIMEOUT, () -> fetchJson(path).path("active").asBoolean());

    byte[] batch =
        Json.toBytes(
            parseJson(
                "[{'data':{'db':{'wait':'0.5'}}},{'time':'noon','data':{}},{'data':{'db':{'wait':'7.5'},'trace.trace_id':'0000000000000000935e0c7b2d6f81aa'}},{'data':{'db.wait':1}}]"));
    try (DeflaterInputStream deflated = new DeflaterInputStream(new ByteArrayInputStream(batch))) {
      assertThat(postDeflatedBatch(deflated.readAllBytes()).findValuesAsText("status"))
          .containsExactly("202", "400", "202", "202");
    }

    assertThat(tenant.listEvents()).hasSize(3);
    assertThat(
            runQuery(
                "shop",
                "'calculations':[{'op':'AVG','column':'db.wait'},{'op':'MAX','column':'db.wait'}]"))
        .containsExactly("3 7.5");
    assertThat(fetchJson("/1/columns/shop").required("columns"))
        .contains(parseJson("{'key_name':'db.wait','types':['integer','string']}"));
    Conditions.waitUntil(
        "the trigger fires", TIMEOUT, () -> fetchJson(path).path("triggered").asBoolean());
  }

  /**
   * Sends a failed span, an oversized one, and one that ends before its start, all sampled 1 in 4.
   */
  private static void sendSampledSpans(SpanExporter exporter) {
    try (SdkTracerProvider provider =
        SdkTracerProvider.builder()
            .addResource(Resource.builder().put("service.name", "shop\n").build())
            .addSpanProcessor(BatchSpanProcessor.builder(exporter).build())
            .build()) {
      Tracer tracer = provider.get("test");
      Context parent =
          Context.root()
              .with(
                  Span.wrap(
                      SpanContext.createFromRemoteParent(
                          "0000000000000000935e0c7b2d6f81aa",
                          "eee19b7ec3c1b174",
                          TraceFlags.getSampled(),
                          TraceState.builder().put("ot", "th:c").build())));
      Instant start = Instant.now().minusSeconds(10);
      tracer
          .spanBuilder("failed")
          .setParent(parent)
          .setStartTimestamp(start)
          .setAttribute("error", "card expired")
          .startSpan()
          .setStatus(StatusCode.ERROR)
          .end(start.plusMillis(10));
      tracer
          .spanBuilder("oversized")
          .setParent(parent)
          .setAttribute("text", "x".repeat(2 << 20))
          .startSpan()
          .end();
      tracer
          .spanBuilder("corrected")
          .setParent(parent)
          .setStartTimestamp(start)
          .startSpan()
          .end(start.minusSeconds(2));
    }
  }

  private void createTenant(String name) {
    tenant = new IngestTenant(cluster, name, PARTITION_COUNT);
    queries = cluster.client().connectRole(ClusterFile.QUERY, tenant.environment().queryKey());
  }

  private JsonNode postDeflatedBatch(byte[] body) {
    return Deadline.after(TIMEOUT)
        .retryCall(() -> {
          HttpResponse<String> response =
              tenant
                  .postBody(
                      "ingest-3",
                      "/1/batch/shop",
                      body,
                      "Content-Encoding",
                      "deflate",
                      "Idempotency-Key",
                      "key")
                  .join();
          if (response.headers().firstValue("Retry-After").isPresent()) {
            throw new UnavailableException(response.body());
          }
          return Json.parse(response.body().getBytes(UTF_8), JsonNode.class);
        });
  }

  private JsonNode fetchJson(String path) {
    return Deadline.after(TIMEOUT).retryCall(() -> queries.get(path));
  }

  /** Returns the values of each result, separated by spaces. */
  private List<String> runQuery(String dataset, String members) {
    return Deadline.after(TIMEOUT)
        .retryCall(() ->
            queries.post(
                "/1/query/" + ApiClient.encodeSegment(dataset), parseJson("{" + members + "}")))
        .required("results")
        .valueStream()
        .map(result ->
            result
                .required("data")
                .valueStream()
                .map(UnusualInputsIT::formatValue)
                .collect(Collectors.joining(" ")))
        .toList();
  }

  private static String formatValue(JsonNode value) {
    return value.isNumber()
        ? value.decimalValue().stripTrailingZeros().toPlainString()
        : value.asText();
  }

  private static JsonNode parseJson(String singleQuoted) {
    return Json.parse(singleQuoted.replace('\'', '"').getBytes(UTF_8), JsonNode.class);
  }
}
