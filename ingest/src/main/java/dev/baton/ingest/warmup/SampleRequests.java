package dev.baton.ingest.warmup;

import com.google.protobuf.ByteString;
import dev.baton.common.Json;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.decode.Submission;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.otlp.Signal;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.opentelemetry.proto.logs.v1.ResourceLogs;
import io.opentelemetry.proto.logs.v1.ScopeLogs;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** Generates request bodies with the mix of types, lengths and cardinalities of telemetry. */
final class SampleRequests {
  private static final int RESOURCE_FIELD_COUNT = 12;
  private static final int EVENT_FIELD_COUNT = 30;
  private static final long START_TIME_NS = 1_800_000_000_000_000_000L;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Returns a request of {@code eventCount} events in each of the most used formats. */
  Stream<Submission> generateRequests(int eventCount) {
    return Stream.of(
        wrapBody(Signal.TRACES, generateSpans(eventCount)),
        wrapBody(Signal.LOGS, generateLogs(eventCount)),
        wrapBody(new EventsDecoder.OfBatch("sample"), generateEvents(eventCount)));
  }

  private static Submission wrapBody(BodyDecoder decoder, byte[] body) {
    return new Submission(0, "", decoder, Compression.NONE, new Slice(body, 0, body.length), 0);
  }

  private byte[] generateSpans(int eventCount) {
    ResourceSpans.Builder group = ResourceSpans.newBuilder();
    group.getResourceBuilder().addAllAttributes(generateResource());
    ScopeSpans.Builder scope = group.addScopeSpansBuilder();
    scope.getScopeBuilder().setName("sample").setVersion("1.0");
    for (int i = 0; i < eventCount; i++) {
      scope
          .addSpansBuilder()
          .setTraceId(drawId(16))
          .setSpanId(drawId(8))
          .setParentSpanId(drawId(i % 4 == 0 ? 0 : 8))
          .setName(drawText(16, 20))
          .setKindValue(random.nextInt(6))
          .setStartTimeUnixNano(drawTimeNs())
          .setEndTimeUnixNano(drawTimeNs())
          .addAllAttributes(toAttributes(drawFields("event", EVENT_FIELD_COUNT)))
          .setFlags(i % 2)
          .getStatusBuilder()
          .setCodeValue(random.nextInt(3))
          .setMessage(i % 8 == 0 ? "failed" : "");
    }
    return TracesData.newBuilder().addResourceSpans(group).build().toByteArray();
  }

  private byte[] generateLogs(int eventCount) {
    ResourceLogs.Builder group = ResourceLogs.newBuilder();
    group.getResourceBuilder().addAllAttributes(generateResource());
    ScopeLogs.Builder scope = group.addScopeLogsBuilder();
    for (int i = 0; i < eventCount; i++) {
      scope
          .addLogRecordsBuilder()
          .setTimeUnixNano(drawTimeNs())
          .setObservedTimeUnixNano(drawTimeNs())
          .setSeverityNumberValue(random.nextInt(24))
          .setSeverityText("INFO")
          .setBody(toAnyValue(drawText(60, 1_000)))
          .setTraceId(drawId(16))
          .setSpanId(drawId(i % 4 == 0 ? 0 : 8))
          .setFlags(i % 2)
          .addAllAttributes(toAttributes(drawFields("event", EVENT_FIELD_COUNT)));
    }
    return LogsData.newBuilder().addResourceLogs(group).build().toByteArray();
  }

  private byte[] generateEvents(int eventCount) {
    return Json.toBytes(
        Stream.generate(() ->
                Map.of(
                    "time",
                    Instant.EPOCH.plusNanos(drawTimeNs()).toString(),
                    "samplerate",
                    1,
                    "data",
                    drawFields("event", EVENT_FIELD_COUNT)))
            .limit(eventCount)
            .toList());
  }

  private List<KeyValue> generateResource() {
    Map<String, Object> fields = drawFields("resource", RESOURCE_FIELD_COUNT);
    fields.put("service.name", "sample");
    return toAttributes(fields);
  }

  private Map<String, Object> drawFields(String namePrefix, int fieldCount) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (int index = 0; index < fieldCount; index++) {
      if (index < fieldCount / 2 || random.nextInt(10) > 0) {
        fields.put(namePrefix + ".name".repeat(index % 7) + index, drawValue(index));
      }
    }
    return fields;
  }

  private Object drawValue(int fieldIndex) {
    return switch (fieldIndex % 10) {
      case 0 -> random.nextLong() >>> random.nextInt(Long.SIZE);
      case 1 -> random.nextLong(1L << fieldIndex);
      case 2 -> random.nextInt(100_000) / 1e3;
      case 3 -> random.nextInt(fieldIndex) == 0;
      case 4 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 5 -> HexFormat.of().toHexDigits(random.nextLong());
      case 6 -> "constant".repeat(1 + fieldIndex / 10);
      case 7 -> drawText(fieldIndex * 6, 10_000);
      default -> drawText(fieldIndex * 2, 2);
    };
  }

  private String drawText(int maxPrefixLength, int suffixCount) {
    return "x".repeat(random.nextInt(maxPrefixLength)) + random.nextInt(suffixCount);
  }

  private long drawTimeNs() {
    return START_TIME_NS + random.nextInt();
  }

  private ByteString drawId(int byteCount) {
    byte[] id = new byte[byteCount];
    random.nextBytes(id);
    return ByteString.copyFrom(id);
  }

  private static List<KeyValue> toAttributes(Map<String, Object> fields) {
    return fields.entrySet().stream()
        .map(field ->
            KeyValue.newBuilder()
                .setKey(field.getKey())
                .setValue(toAnyValue(field.getValue()))
                .build())
        .toList();
  }

  private static AnyValue.Builder toAnyValue(Object value) {
    AnyValue.Builder builder = AnyValue.newBuilder();
    return switch (value) {
      case Long number -> builder.setIntValue(number);
      case Double number -> builder.setDoubleValue(number);
      case Boolean flag -> builder.setBoolValue(flag);
      default -> builder.setStringValue(value.toString());
    };
  }
}
