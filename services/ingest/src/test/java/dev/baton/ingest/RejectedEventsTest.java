package dev.baton.ingest;

import static dev.baton.ingest.OtlpRequests.wrapRecords;
import static dev.baton.ingest.TestBatches.decodeEvents;
import static dev.baton.ingest.TestBatches.encodeRequest;
import static dev.baton.ingest.TestBatches.toJsonBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.decode.EncodedRequest;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.events.MessagePackDecoder;
import dev.baton.ingest.otlp.OtlpJsonDecoder;
import dev.baton.ingest.otlp.Signal;
import dev.baton.log.Batch;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.ArrayValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.resource.v1.Resource;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A request with invalid events gives the same block as the request without them. */
class RejectedEventsTest {
  private static final EventsDecoder BATCH = new EventsDecoder.OfBatch("shop");
  private static final String HUGE_TEXT = "line\n".repeat(500_000);
  private static final List<KeyValue> VALID =
      List.of(createAttribute("list", wrapInArrays("x", 1)));

  @ParameterizedTest
  @EnumSource(Signal.class)
  void rejectsOnlyTheRecordOrResourceThatExceedsALimit(Signal signal) {
    for (List<KeyValue> invalid :
        List.of(
            List.of(
                createAttribute("SampleRate", wrapInArrays("9", 0)),
                createAttribute("name", wrapInArrays(HUGE_TEXT, 0))),
            List.of(createAttribute("a", wrapInArrays(HUGE_TEXT, 1))),
            List.of(createAttribute("a", wrapInArrays("x", 200))),
            IntStream.range(0, 2_001)
                .mapToObj(i -> createAttribute("f" + i, wrapInArrays("", 0)))
                .toList())) {
      Message expected = createRequest(signal, List.of(), List.of(VALID, VALID));
      Message invalidRecord = createRequest(signal, List.of(), List.of(VALID, invalid, VALID));
      Message invalidResource =
          createRequest(signal, invalid, List.of(VALID, VALID, VALID)).toBuilder()
              .mergeFrom(expected)
              .build();
      Map.of(1, invalidRecord, 3, invalidResource)
          .forEach((rejectedCount, request) -> {
            assertRejected(signal, request.toByteArray(), expected.toByteArray(), rejectedCount);
            assertRejected(
                new OtlpJsonDecoder(signal),
                TestEncodings.encodeOtlpJson(request, false),
                TestEncodings.encodeOtlpJson(expected, false),
                rejectedCount);
          });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TRACES | {'spanId':'abcd'} | has 2 bytes instead of 8
          TRACES | {'traceId':'checkout'} | traceId "checkout"
          TRACES | {'attributes':{'a':[1,{}]}} | expected an array
          LOGS | {'timeUnixNano':'noon'} | timeUnixNano "noon"
          METRICS | {'asDouble':'many'} | asDouble "many"
          METRICS | {'value':{'asInt':5}} | has no value
          TRACES | null | expected an object
          LOGS | null | expected an object
          LOGS | 'text' | expected an object
          METRICS | null | expected an object
          """)
  void reportsTheCause(Signal signal, String record, String cause) {
    EncodedRequest encoded =
        assertRejected(
            new OtlpJsonDecoder(signal),
            toJsonBytes(wrapRecords(signal, "", "{}," + record + ",{}")),
            toJsonBytes(wrapRecords(signal, "", "{},{}")),
            1);
    assertThat(encoded.rejections().getFirstCause()).hasMessageContaining(cause);
  }

  /** {@code insertion} follows the first {@code anchor} in a request of one valid record. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          LOGS | 'scopeLogs':[ | {'logs':[{},{},{}]}, | "logs"
          LOGS | 'resourceLogs':[ | {'logRecords':[{},{},{}]}, | "logRecords"
          LOGS | { | 'resourceSpans':[{},{},{}], | "resourceSpans"
          METRICS | 'metrics':[ | {'gauge':{'points':[{},{},{}]}}, | "points"
          METRICS | 'metrics':[ | {'sum':{'dataPoints':[{},{},{}],'isMonotonic':1}}, | isMonotonic
          """)
  void countsEveryRecordThatItOmits(Signal signal, String anchor, String insertion, String cause) {
    String valid = wrapRecords(signal, "", "{}");
    String body =
        new StringBuilder(valid)
            .insert(valid.indexOf(anchor) + anchor.length(), insertion)
            .toString();
    EncodedRequest encoded =
        assertRejected(new OtlpJsonDecoder(signal), toJsonBytes(body), toJsonBytes(valid), 3);
    assertThat(encoded.rejections().getFirstCause()).hasMessageContaining(cause);
  }

  @Test
  void keepsTheSpanOfAnInvalidSpanEvent() {
    assertRejected(
        new OtlpJsonDecoder(Signal.TRACES),
        toJsonBytes(
            wrapRecords(
                Signal.TRACES, "", "{'events':[{'name':'" + "x".repeat(2 << 20) + "'},{}]}")),
        toJsonBytes(wrapRecords(Signal.TRACES, "", "{'events':[{}]}")),
        0);
  }

  @Test
  void rejectsAJsonMetricOfARetiredType() {
    String valid = wrapRecords(Signal.METRICS, "", "{}");
    assertRejected(
        new OtlpJsonDecoder(Signal.METRICS),
        toJsonBytes(
            valid.replace(
                "'metrics':[", "'metrics':[{'name':'q','intGauge':{'dataPoints':[{}]}},")),
        toJsonBytes(valid),
        1);
  }

  @Test
  void rejectsOnlyTheInvalidEventsOfABatch() {
    Object valid = Map.of("data", Map.of("n", 1));
    Object nested = 1;
    for (int depth = 0; depth < 200; depth++) {
      nested = List.of(Map.of("a", nested));
    }
    for (Object invalid :
        List.of(
            7,
            Map.of(),
            Map.of("data", List.of()),
            Map.of("time", "noon", "data", Map.of("trace.span_id", "1")),
            Map.of("data", Map.of("a", HUGE_TEXT)),
            Map.of("data", Map.of(HUGE_TEXT, 1)),
            Map.of("data", Map.of("a", nested)),
            Map.of(
                "data",
                IntStream.range(0, 300_000)
                    .boxed()
                    .collect(Collectors.toMap(i -> "f" + i, i -> i))))) {
      List<Object> batch = List.of(valid, invalid, valid);
      List<Object> expected = List.of(valid, valid);
      assertThat(
              List.of(
                  assertRejected(BATCH, Json.toBytes(batch), Json.toBytes(expected), 1),
                  assertRejected(
                      new MessagePackDecoder(BATCH),
                      TestEncodings.encodeMessagePack(batch),
                      TestEncodings.encodeMessagePack(expected),
                      1)))
          .allMatch(encoded -> encoded.rejections().containsPart(1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "METRICS, 0a14121212100a0171220b0a09210700000000000000, not a gauge",
    "METRICS, 0a0d120b12090a01712a040a020a00, labels",
    "TRACES, 0a0a120812062a040a026869, no span_id",
    "METRICS, 0a0a120812062a040a026869, no name",
    "LOGS, 0a0e120c120a12080102030405060708, another signal",
    "LOGS, 1200, no field of an OTLP export request"
  })
  void reportsProtobufThatItDoesNotUnderstand(Signal signal, String hex, String cause) {
    assertThatThrownBy(() -> decodeEvents(signal, HexFormat.of().parseHex(hex)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(cause);
  }

  /** The seconds exceed the range of an instant, or the extension has a wrong length. */
  @ParameterizedTest
  @CsvSource({"c70cff0000000018fae27693b40000", "c70cff7fffffff7fffffffffffffff", "d5ff0001"})
  void unreadableMessagePackTimestampRejectsOnlyItsEvent(String timestamp) {
    String data = "a46461746181a17601";
    assertRejected(
        new MessagePackDecoder(BATCH),
        HexFormat.of().parseHex("9282a474696d65" + timestamp + data + "81" + data),
        HexFormat.of().parseHex("9181" + data),
        1);
  }

  private static EncodedRequest assertRejected(
      BodyDecoder decoder, byte[] body, byte[] validBody, int rejectedCount) {
    EncodedRequest encoded = encodeRequest(decoder, Compression.NONE, body);
    Batch expected = encodeRequest(decoder, Compression.NONE, validBody).batch();
    assertThat(TestBatches.readEvents(encoded.batch())).isEqualTo(TestBatches.readEvents(expected));
    assertThat(encoded.batch().payload()).hasSameSizeAs(expected.payload());
    assertThat(encoded.rejections().isEmpty()).isFalse();
    assertThat(encoded.rejections().recordCount()).isEqualTo(rejectedCount);
    return encoded;
  }

  private static Message createRequest(
      Signal signal, List<KeyValue> resourceAttributes, List<List<KeyValue>> records) {
    Resource resource = Resource.newBuilder().addAllAttributes(resourceAttributes).build();
    TracesData.Builder traces = TracesData.newBuilder();
    LogsData.Builder logs = LogsData.newBuilder();
    MetricsData.Builder metrics = MetricsData.newBuilder();
    var spans = traces.addResourceSpansBuilder().setResource(resource).addScopeSpansBuilder();
    var logRecords = logs.addResourceLogsBuilder().setResource(resource).addScopeLogsBuilder();
    var gauge =
        metrics
            .addResourceMetricsBuilder()
            .setResource(resource)
            .addScopeMetricsBuilder()
            .addMetricsBuilder()
            .setName("m")
            .getGaugeBuilder();
    for (List<KeyValue> attributes : records) {
      spans
          .addSpansBuilder()
          .setSpanId(ByteString.fromHex("935e0c7b2d6f81aa"))
          .addAllAttributes(attributes);
      logRecords.addLogRecordsBuilder().addAllAttributes(attributes);
      gauge.addDataPointsBuilder().addAllAttributes(attributes);
    }
    return switch (signal) {
      case TRACES -> traces.build();
      case LOGS -> logs.build();
      case METRICS -> metrics.build();
    };
  }

  private static KeyValue createAttribute(String key, AnyValue value) {
    return KeyValue.newBuilder().setKey(key).setValue(value).build();
  }

  private static AnyValue wrapInArrays(String text, int depth) {
    return depth == 0
        ? AnyValue.newBuilder().setStringValue(text).build()
        : AnyValue.newBuilder()
            .setArrayValue(ArrayValue.newBuilder().addValues(wrapInArrays(text, depth - 1)))
            .build();
  }
}
