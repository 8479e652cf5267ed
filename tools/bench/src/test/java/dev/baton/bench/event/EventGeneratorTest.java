package dev.baton.bench.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.event.EventGenerator.BatchShape;
import dev.baton.common.Json;
import dev.baton.verify.history.EventIdentity;
import io.opentelemetry.proto.collector.logs.v1.ExportLogsServiceRequest;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.logs.v1.LogRecord;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
  private final List<ServiceSchema> services = ServiceSchema.createServices(40, 45, 1);
  private final EventGenerator generator = new EventGenerator(2);

  @Test
  void spansParseWithTheGeneratedClasses() throws IOException {
    GeneratedBatch batch =
        generateBatch(new BatchShape(WireFormat.OTLP_GRPC, Signal.SPANS, 8192, true));
    List<Span> spans =
        ExportTraceServiceRequest.parseFrom(
                new GZIPInputStream(new ByteArrayInputStream(batch.body())))
            .getResourceSpansList()
            .stream()
            .flatMap(resource -> resource.getScopeSpans(0).getSpansList().stream())
            .toList();
    assertThat(spans.stream().map(Span::getSpanId).distinct()).hasSize(8192);
    assertThat(spans)
        .allMatch(
            span -> span.getTraceId().size() == 16 && span.getUnknownFields().asMap().isEmpty());
    assertThat(sumFingerprints(spans.stream().flatMap(span -> span.getAttributesList().stream())))
        .isEqualTo(batch.fingerprintSum());
  }

  @Test
  void logsParseWithTheGeneratedClasses() throws IOException {
    GeneratedBatch batch =
        generateBatch(new BatchShape(WireFormat.OTLP_HTTP, Signal.LOGS, 100, false));
    List<LogRecord> records =
        ExportLogsServiceRequest.parseFrom(batch.body())
            .getResourceLogs(0)
            .getScopeLogs(0)
            .getLogRecordsList();
    assertThat(records)
        .hasSize(100)
        .allMatch(record -> record.getBody().getStringValue().endsWith(" ms"));
    assertThat(
            sumFingerprints(
                records.stream().flatMap(record -> record.getAttributesList().stream())))
        .isEqualTo(batch.fingerprintSum());
  }

  @Test
  void eventsHaveTheSizeAndEntropyOfTheWorkloadDefinition() throws IOException {
    for (Signal signal : Signal.values()) {
      byte[] body =
          generateBatch(new BatchShape(WireFormat.EVENTS_JSON, signal, 100, false)).body();
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream gzip = new GZIPOutputStream(compressed)) {
        gzip.write(body);
      }
      assertThat(Json.MAPPER.readTree(body))
          .hasSize(100)
          .allMatch(event -> event.get("data").size() + 1 == 45);
      assertThat(body.length / 100).isBetween(1450, 1650);
      assertThat((double) body.length / compressed.size()).isLessThan(11.0);
    }
  }

  private GeneratedBatch generateBatch(BatchShape shape) {
    return generator.generateBatch(7, services, shape, Instant.parse("2027-01-08T10:00:00Z"));
  }

  private static long sumFingerprints(Stream<KeyValue> attributes) {
    return attributes
        .filter(attribute -> attribute.getKey().equals(EventIdentity.FINGERPRINT_FIELD))
        .mapToLong(attribute -> attribute.getValue().getIntValue())
        .sum();
  }
}
