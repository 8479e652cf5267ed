package dev.baton.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.ingest.otlp.OtlpJsonDecoder;
import dev.baton.ingest.otlp.Signal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the OTLP specification and the comments of its schema ask of a receiver. */
class OtlpSpecificationTest {
  @Test
  void keepsALogRecordWithInvalidIdsWithoutItsTrace() {
    List<JsonNode> events =
        TestBatches.decodeEvents(
            new OtlpJsonDecoder(Signal.LOGS),
            "{'resourceLogs':[{'scopeLogs':[{'logRecords':[{'traceId':'5b8efff79803','spanId':'abcd','severityText':'WARN'}]}]}]}");

    assertThat(events).hasSize(1);
    assertThat(events.getFirst().get("data").fieldNames())
        .toIterable()
        .containsExactly("meta.signal_type", "severity_text");
  }

  @ParameterizedTest
  @CsvSource({
    "gauge, asDouble, m",
    "sum, asInt, m",
    "histogram, count, m.count",
    "exponentialHistogram, count, m.count",
    "summary, sum, m.sum"
  })
  void storesNoMeasureOfADataPointWithoutARecordedValue(String type, String member, String field) {
    List<JsonNode> events =
        TestBatches.decodeEvents(
            new OtlpJsonDecoder(Signal.METRICS),
            "{'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'name':'m','%s':{'dataPoints':[{'%s':0,'flags':1},{'%2$s':0,'flags':2}]}}]}]}]}"
                .formatted(type, member));

    assertThat(events)
        .extracting(event -> event.get("data").has(field))
        .containsExactly(false, true);
  }

  @Test
  void ignoresUnknownFieldsAndThoseOfProfiles() {
    List<JsonNode> events =
        TestBatches.decodeEvents(
            new OtlpJsonDecoder(Signal.TRACES),
            OtlpDecoderTest.wrapSpan(
                "'future':{'name':[1]},'name':'span','attributes':[{'key':'a','value':{'stringValueStrindex':3}}]"));

    assertThat(events.getFirst().at("/data/name").asText()).isEqualTo("span");
    assertThat(events.getFirst().at("/data/a").isNull()).isTrue();
  }
}
