package dev.baton.ingest;

import static dev.baton.ingest.OtlpRequests.formatAttribute;
import static dev.baton.ingest.OtlpRequests.wrapRecords;
import static dev.baton.ingest.TestBatches.decodeEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.block.Block;
import dev.baton.common.Json;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.events.MessagePackDecoder;
import dev.baton.ingest.otlp.OtlpJsonDecoder;
import dev.baton.ingest.otlp.Signal;
import io.opentelemetry.proto.logs.v1.LogRecord;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that real clients send, and what is stored for them. */
class UnusualValuesTest {
  private static final EventsDecoder BATCH = new EventsDecoder.OfBatch("shop\n");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TRACES | 'attributes':[{'key':'q','value':{'intValue':9223372036854776000}}] | /data/q | 9.223372036854776E18
          LOGS | 'body':{'intValue':1e+21} | /data/body | 1.0E21
          LOGS | 'body':{'intValue':'-7'} | /data/body | -7
          LOGS | 'body':{'boolValue':'true'} | /data/body | true
          LOGS | 'body':{'doubleValue':'n/a'} | /data/body | n/a
          METRICS | 'asDouble':-Infinity | /data/m | -Infinity
          METRICS | 'asInt':'1.5' | /data/m | 1.5
          TRACES | 'name':7,'droppedAttributesCount':-1 | /data/name | 7
          TRACES | 'kind':'SIDEWAYS' | /data/span.kind | unspecified
          TRACES | 'status':{'code':'Error'} | /data/error | true
          LOGS | 'traceId':'0' | /data/trace.trace_id |
          LOGS | 'spanId':'-' | /data/trace.parent_id |
          METRICS | 'asInt':1,'exemplars':[{'traceId':'none'}] | /data/m | 1
          TRACES | 'parentSpanId':'abcd' | /data/trace.parent_id |
          TRACES | 'traceId':'935e0c7b2d6f81aa' | /data/trace.trace_id | 0000000000000000935e0c7b2d6f81aa
          TRACES | 'traceId':'W47/95gDgQPSabYzgT/GDA==' | /data/trace.trace_id | 5b8efff798038103d269b633813fc60c
          LOGS | 'timeUnixNano':'-6795364578871345152','observedTimeUnixNano':5e9 | /time | 1970-01-01T00:00:05Z
          METRICS | 'timeUnixNano':'11651379494838206464' | /time | 2027-01-08T10:00:00Z
          TRACES | 'startTimeUnixNano':-1,'endTimeUnixNano':5e9 | /data/duration_ms | 0.0
          TRACES | 'startTimeUnixNano':7e9,'endTimeUnixNano':5e9 | /data/duration_ms | 0.0
          """)
  void storesTheObviousMeaning(Signal signal, String members, String pointer, String expected) {
    JsonNode value = decodeRecord(signal, members).at(pointer);
    assertThat(value.isMissingNode() ? null : value.asText()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TRACES | 'status':{'code':2} | error | true
          TRACES | 'status':{'code':1} | status_code | 1
          TRACES | 'status':{'message':'own'} | status_message | own
          TRACES | 'status':{} | error | attribute
          TRACES | 'status':{} | status_code | attribute
          LOGS | 'severityNumber':17 | severity | error
          LOGS | 'severityNumber':17 | severity_code | 17
          LOGS | 'severityNumber':0 | severity | attribute
          METRICS | 'asInt':5 | m | 5
          """)
  void attributeDoesNotHideWhatTheRecordSets(
      Signal signal, String members, String name, String expected) {
    JsonNode data =
        decodeRecord(signal, "'attributes':[" + formatAttribute(name, "attribute") + "]," + members)
            .get("data");
    assertThat(data.get(name).asText()).isEqualTo(expected);
    assertThat(data.has("attribute." + name)).isEqualTo(!expected.equals("attribute"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ot=th:c | | 4
          a=b, ot=rv:0123456789abcd;th:e6666666666666 ,c=d | | 10
          ot=th:0 | | 1
          ot=th:ffffffffffffff | | 2147483647
          ot=th:c00000000000000 | | 1
          ot=th:xyz | | 1
          ot=th: | | 1
          not=th:c,ot=width:c | | 1
          ot=rv:1,b=x;th:c | | 1
          ot=th:c | 1 | 1
          ot=th:c | 20 | 20
          """)
  void samplingThresholdAppliesUnlessAnAttributeSetsTheRate(
      String traceState, String attribute, int expected) {
    String attributes = attribute == null ? "" : formatAttribute("SampleRate", attribute);
    String span =
        "{'traceState':'%s','attributes':[%s],'events':[{}],'links':[{'traceState':'ot=th:8'}]}";
    for (String request :
        List.of(
            wrapRecords(Signal.TRACES, attributes, span.formatted(traceState, "")),
            wrapRecords(Signal.TRACES, "", span.formatted(traceState, attributes)))) {
      assertThat(decodeEvents(new OtlpJsonDecoder(Signal.TRACES), request))
          .extracting(event -> event.path("samplerate").asInt(1))
          .containsExactly(expected, expected, expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "shop\\n, edge, shop",
    "'', edge, edge",
    "unknown_service:node, edge, edge",
    "unknown_service:node, '', unknown_service:node",
    "' ', '', unknown_service"
  })
  void headerNamesTheDatasetOfAnUnnamedService(String service, String header, String expected) {
    for (Signal signal : Signal.values()) {
      assertThat(
              decodeEvents(
                  new OtlpJsonDecoder(signal, header),
                  wrapRecords(signal, formatAttribute("service.name", service), "{}")))
          .extracting(event -> event.get("dataset").asText())
          .containsExactly(expected);
    }
  }

  @Test
  void readsHexadecimalTextInProtobufIds() {
    ByteString traceId = ByteString.copyFromUtf8("4F2A9C0E6B1D48A7935E0C7B2D6F81AA");
    ByteString spanId = ByteString.copyFromUtf8("935e0c7b2d6f81aa");
    LogsData.Builder logs = LogsData.newBuilder();
    logs.addResourceLogsBuilder()
        .addScopeLogsBuilder()
        .addLogRecords(LogRecord.newBuilder().setTraceId(traceId).setSpanId(spanId));
    TracesData.Builder traces = TracesData.newBuilder();
    traces
        .addResourceSpansBuilder()
        .addScopeSpansBuilder()
        .addSpans(
            Span.newBuilder()
                .setTraceId(traceId)
                .setSpanId(spanId)
                .addEvents(Span.Event.getDefaultInstance()));
    assertThat(
            List.of(
                decodeEvents(Signal.LOGS, logs.build().toByteArray()).getLast(),
                decodeEvents(Signal.TRACES, traces.build().toByteArray()).getLast()))
        .extracting(event ->
            event.at("/data/trace.trace_id").asText()
                + " "
                + event.at("/data/trace.parent_id").asText())
        .containsOnly("4f2a9c0e6b1d48a7935e0c7b2d6f81aa 935e0c7b2d6f81aa");
  }

  @Test
  void storesGroupsByInstrumentationLibrary() {
    assertThat(
            decodeEvents(
                Signal.TRACES, HexFormat.of().parseHex("0a0fc23e0c120a12080102030405060708")))
        .hasSize(1);
    assertThat(
            decodeEvents(
                new OtlpJsonDecoder(Signal.TRACES),
                "{'resourceSpans':[{'instrumentationLibrarySpans':[{'instrumentationLibrary':{'name':'old'},'spans':[{}]}]}]}"))
        .extracting(event -> event.at("/data/library.name").asText())
        .containsExactly("old");
  }

  @ParameterizedTest
  @CsvSource({"3.0, 3", "0.2, 1", "-2, 1", "1e30, 2147483647"})
  void clampsTheSampleRateOfAnEvent(double rate, int expected) {
    Object batch = List.of(Map.of("samplerate", rate, "data", Map.of()));
    JsonNode event = TestBatches.createEvent("shop", TestBatches.ARRIVAL_TIME, expected, Map.of());
    assertThat(decodeEvents(BATCH, Json.toBytes(batch))).containsExactly(event);
    assertThat(decodeEvents(new MessagePackDecoder(BATCH), TestEncodings.encodeMessagePack(batch)))
        .containsExactly(event);
  }

  @Test
  void storesNestedValuesThatJsonLacks() {
    assertThat(
            decodeEvents(BATCH, "[{'data':{'a':[NaN,-Infinity,Infinity,-1,'NaN']}}]")
                .getFirst()
                .at("/data/a"))
        .hasToString("[\"NaN\",\"-Infinity\",\"Infinity\",-1,\"NaN\"]");
    // The key is the integer 7, and the value an extension of type 5.
    assertThat(
            decodeEvents(
                    new MessagePackDecoder(BATCH),
                    HexFormat.of().parseHex("9181a4646174618107d405ff"))
                .getFirst()
                .get("data"))
        .hasToString("{\"7\":\"/w==\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0.0005", "-0.000000012345", "12345678.5", "10000000.0", "1.5", "1.0E300"})
  void storesANestedDoubleWithoutANeedlessExponent(String text) {
    Object batch = List.of(Map.of("data", Map.of("v", List.of(Double.parseDouble(text)))));
    String record =
        "{'attributes':[{'key':'v','value':{'arrayValue':{'values':[{'doubleValue':%s}]}}}]}"
            .formatted(text);

    assertThat(
            readStoredText(new MessagePackDecoder(BATCH), TestEncodings.encodeMessagePack(batch)))
        .isEqualTo("[" + text + "]");
    assertThat(
            readStoredText(
                new OtlpJsonDecoder(Signal.LOGS),
                TestBatches.toJsonBytes(wrapRecords(Signal.LOGS, "", record))))
        .isEqualTo("[" + text + "]");
  }

  private static String readStoredText(BodyDecoder decoder, byte[] body) {
    return Block.open(TestBatches.encodeBatch(decoder, Compression.NONE, body).payload())
        .findColumns(new byte[] {'v'})
        .getFirst()
        .readDictionary()
        .getString(0);
  }

  @ParameterizedTest
  @CsvSource({"7ff0, Infinity", "fff0, -Infinity", "7ff8, NaN"})
  void nonFiniteDoubleOfMessagePackIsStoredLikeThatOfJson(String highBits, String literal) {
    byte[] packed = HexFormat.of().parseHex("9181a46461746181a176cb" + highBits + "00".repeat(6));
    byte[] json = ("[{\"data\":{\"v\":" + literal + "}}]").getBytes(UTF_8);

    assertThat(encodePayload(new MessagePackDecoder(BATCH), packed))
        .isEqualTo(encodePayload(BATCH, json));
  }

  private static byte[] encodePayload(BodyDecoder decoder, byte[] body) {
    return TestBatches.encodeRequest(decoder, Compression.NONE, body).batch().payload();
  }

  private static JsonNode decodeRecord(Signal signal, String members) {
    return decodeEvents(new OtlpJsonDecoder(signal), wrapRecords(signal, "", "{" + members + "}"))
        .getFirst();
  }
}
