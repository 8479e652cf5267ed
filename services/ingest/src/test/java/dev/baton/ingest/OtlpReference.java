package dev.baton.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.InstrumentationScope;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.logs.v1.LogRecord;
import io.opentelemetry.proto.logs.v1.LogsData;
import io.opentelemetry.proto.metrics.v1.Exemplar;
import io.opentelemetry.proto.metrics.v1.ExponentialHistogramDataPoint.Buckets;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint.ValueAtQuantile;
import io.opentelemetry.proto.resource.v1.Resource;
import io.opentelemetry.proto.trace.v1.Span;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The documented mapping from OTLP to events, written naively on the generated classes. */
final class OtlpReference {
  private static final Set<String> RESERVED_NAMES =
      Set.of(
          "trace.trace_id",
          "trace.span_id",
          "trace.parent_id",
          "name",
          "duration_ms",
          "body",
          "severity_text",
          "severity",
          "severity_code",
          "error",
          "status_code",
          "status_message");
  private static final Set<String> COMMON_POINT_FIELDS =
      Set.of("attributes", "start_time_unix_nano", "time_unix_nano", "exemplars", "flags");

  private final List<JsonNode> events = new ArrayList<>();
  private Map<String, Object> sharedFields;
  private String dataset;
  private boolean isMetric;

  /** The attributes of the resource and the scope, each under its name for a hidden value. */
  private final Map<String, KeyValue> outerAttributes = new HashMap<>();

  private long sharedRate;

  static List<JsonNode> listEvents(Message request) {
    OtlpReference reference = new OtlpReference();
    switch (request) {
      case TracesData traces ->
          traces
              .getResourceSpansList()
              .forEach(group ->
                  group
                      .getScopeSpansList()
                      .forEach(scope -> {
                        reference.enterScope("trace", group.getResource(), scope.getScope());
                        scope.getSpansList().forEach(reference::addSpan);
                      }));
      case LogsData logs ->
          logs.getResourceLogsList()
              .forEach(group ->
                  group
                      .getScopeLogsList()
                      .forEach(scope -> {
                        reference.enterScope("log", group.getResource(), scope.getScope());
                        scope.getLogRecordsList().forEach(reference::addLog);
                      }));
      default ->
          ((MetricsData) request)
              .getResourceMetricsList()
              .forEach(group ->
                  group
                      .getScopeMetricsList()
                      .forEach(scope ->
                          scope
                              .getMetricsList()
                              .forEach(metric -> {
                                reference.enterScope(
                                    "metric", group.getResource(), scope.getScope());
                                reference.addMetric(metric);
                              })));
    }
    return reference.events;
  }

  private void enterScope(String signalType, Resource resource, InstrumentationScope scope) {
    sharedFields = convertAttributes(resource.getAttributesList());
    dataset =
        resource.getAttributesList().reversed().stream()
            .filter(attribute -> attribute.getKey().equals("service.name"))
            .map(attribute -> attribute.getValue().getStringValue().strip())
            .filter(name -> !name.isEmpty())
            .findFirst()
            .orElse("unknown_service");
    sharedFields.putAll(
        collectFields(
            "meta.signal_type",
            signalType,
            "library.name",
            scope.getName(),
            "library.version",
            scope.getVersion()));
    sharedFields.putAll(convertAttributes(scope.getAttributesList()));
    isMetric = signalType.equals("metric");
    outerAttributes.clear();
    addOuterAttributes("resource.", resource.getAttributesList());
    putHiddenValues(scope.getAttributesList(), sharedFields);
    addOuterAttributes("scope.", scope.getAttributesList());
    sharedRate =
        findSampleRate(
            scope.getAttributesList(),
            signalType.equals("trace") ? findSampleRate(resource.getAttributesList(), 1) : 1);
  }

  private void addOuterAttributes(String prefix, List<KeyValue> attributes) {
    attributes.stream()
        .filter(attribute -> isMetric && attribute.hasValue())
        .forEach(attribute ->
            outerAttributes.put(
                attribute.getKey(),
                attribute.toBuilder().setKey(prefix + attribute.getKey()).build()));
  }

  private void putHiddenValues(List<KeyValue> attributes, Map<String, Object> fields) {
    for (KeyValue attribute : attributes) {
      KeyValue outer = outerAttributes.get(attribute.getKey());
      if (outer != null
          && attribute.hasValue()
          && !Objects.deepEquals(
              convertValue(outer.getValue()), convertValue(attribute.getValue()))) {
        fields.put(outer.getKey(), convertValue(outer.getValue()));
      }
    }
  }

  private void addSpan(Span span) {
    long startNs = span.getStartTimeUnixNano();
    long endNs = span.getEndTimeUnixNano();
    long rate =
        addEvent(
            startNs,
            sharedRate,
            span.getAttributesList(),
            collectFields(
                "trace.trace_id",
                span.getTraceId(),
                "trace.span_id",
                span.getSpanId(),
                "trace.parent_id",
                span.getParentSpanId(),
                "trace.trace_state",
                span.getTraceState(),
                "name",
                span.getName(),
                "duration_ms",
                startNs <= 0 || endNs <= 0 ? 0.0 : Math.max(0, endNs - startNs) / 1e6,
                "span.kind",
                getLastWord(span.getKind()),
                "status_code",
                span.getStatus().getCodeValue(),
                "status_message",
                span.getStatus().getMessage(),
                "error",
                span.getStatus().getCodeValue() == 2 ? true : ""));
    for (Span.Event event : span.getEventsList()) {
      addEvent(
          event.getTimeUnixNano() <= 0 ? startNs : event.getTimeUnixNano(),
          rate,
          event.getAttributesList(),
          collectFields(
              "trace.trace_id",
              span.getTraceId(),
              "trace.parent_id",
              span.getSpanId(),
              "meta.annotation_type",
              "span_event",
              "name",
              event.getName()));
    }
    for (Span.Link link : span.getLinksList()) {
      addEvent(
          startNs,
          rate,
          link.getAttributesList(),
          collectFields(
              "trace.trace_id",
              span.getTraceId(),
              "trace.parent_id",
              span.getSpanId(),
              "meta.annotation_type",
              "link",
              "trace.link.trace_id",
              link.getTraceId(),
              "trace.link.span_id",
              link.getSpanId(),
              "trace.trace_state",
              link.getTraceState()));
    }
  }

  private void addLog(LogRecord log) {
    Map<String, Object> fields =
        collectFields(
            "trace.trace_id",
            log.getTraceId(),
            "trace.parent_id",
            log.getSpanId(),
            "severity_text",
            log.getSeverityText(),
            "event.name",
            log.getEventName());
    if (log.hasBody()) {
      fields.put("body", convertValue(log.getBody()));
    }
    if (log.getSeverityNumberValue() > 0) {
      fields.put("severity_code", log.getSeverityNumberValue());
      fields.put("severity", getLastWord(log.getSeverityNumber()).replaceAll("\\d", ""));
    }
    addEvent(
        log.getTimeUnixNano() <= 0 ? log.getObservedTimeUnixNano() : log.getTimeUnixNano(),
        sharedRate,
        log.getAttributesList(),
        fields);
  }

  private void addMetric(Metric metric) {
    String type = metric.getDataCase().name().toLowerCase(Locale.ROOT);
    if (!(findField(metric, type) instanceof Message data)) {
      return;
    }
    Object temporality = Objects.requireNonNullElse(findField(data, "aggregation_temporality"), "");
    sharedFields.putAll(
        collectFields(
            "metric.name",
            metric.getName(),
            "metric.description",
            metric.getDescription(),
            "metric.unit",
            metric.getUnit(),
            "metric.type",
            type,
            "metric.temporality",
            getLastWord(temporality).replace("unspecified", ""),
            "metric.monotonic",
            metric.getSum().getIsMonotonic() ? true : ""));
    sharedFields.putAll(convertAttributes(metric.getMetadataList()));
    putHiddenValues(metric.getMetadataList(), sharedFields);
    sharedRate = findSampleRate(metric.getMetadataList(), sharedRate);
    listField(data, "data_points", Message.class)
        .forEach(point -> addPoint(metric.getName(), point));
  }

  private void addPoint(String metricName, Message point) {
    Map<String, Object> fields = new HashMap<>();
    boolean hasNoRecordedValue = ((int) findField(point, "flags") & 1) != 0;
    for (FieldDescriptor field : point.getDescriptorForType().getFields()) {
      if (hasNoRecordedValue
          || COMMON_POINT_FIELDS.contains(field.getName())
          || (field.hasPresence() && !point.hasField(field))) {
        continue;
      }
      if (field.getName().startsWith("as_")) {
        fields.put(metricName, point.getField(field));
      } else {
        fields.put(metricName + "." + field.getName(), convertMeasure(point.getField(field)));
      }
    }
    long startNs = (long) findField(point, "start_time_unix_nano");
    List<Exemplar> exemplars = listField(point, "exemplars", Exemplar.class);
    fields.putAll(
        collectFields(
            "metric.start_time_unix_nano",
            startNs <= 0 ? "" : convertMeasure(startNs),
            "metric.exemplars",
            exemplars.isEmpty() ? "" : convertMeasure(exemplars)));
    addEvent(
        (long) findField(point, "time_unix_nano"),
        sharedRate,
        listField(point, "attributes", KeyValue.class),
        fields);
  }

  private static Object convertMeasure(Object value) {
    return switch (value) {
      case Long number -> new BigInteger(Long.toUnsignedString(number));
      case List<?> list -> list.stream().map(OtlpReference::convertMeasure).toList();
      case Buckets buckets ->
          Map.of(
              "offset",
              buckets.getOffset(),
              "bucket_counts",
              convertMeasure(buckets.getBucketCountsList()));
      case ValueAtQuantile quantile ->
          Map.of("quantile", quantile.getQuantile(), "value", quantile.getValue());
      case Exemplar exemplar ->
          collectFields(
              "time_unix_nano",
              convertMeasure(exemplar.getTimeUnixNano()),
              "trace_id",
              exemplar.getTraceId(),
              "span_id",
              exemplar.getSpanId(),
              "value",
              exemplar.hasAsDouble() ? exemplar.getAsDouble() : "",
              "value",
              exemplar.hasAsInt() ? exemplar.getAsInt() : "",
              "attributes",
              convertAttributes(exemplar.getFilteredAttributesList()));
      default -> value;
    };
  }

  /** Adds the event, and returns its sample rate. */
  private long addEvent(
      long timeNs, long inheritedRate, List<KeyValue> attributes, Map<String, Object> ownFields) {
    Map<String, Object> data = new HashMap<>(sharedFields);
    data.putAll(ownFields);
    putHiddenValues(attributes, data);
    long rate = findSampleRate(attributes, inheritedRate);
    for (KeyValue attribute : attributes) {
      String key = attribute.getKey();
      Object value = convertValue(attribute.getValue());
      data.put(
          RESERVED_NAMES.contains(key)
                  && ownFields.containsKey(key)
                  && !(key.equals("status_code") && ownFields.get(key).equals(0))
              ? "attribute." + key
              : key,
          value);
    }
    Instant time = Instant.ofEpochSecond(0, timeNs);
    events.add(
        TestBatches.createEvent(
            dataset, timeNs <= 0 ? TestBatches.ARRIVAL_TIME : time, rate, data));
    return rate;
  }

  private static long findSampleRate(List<KeyValue> attributes, long inheritedRate) {
    return attributes.reversed().stream()
        .filter(
            attribute -> attribute.getKey().equalsIgnoreCase("sampleRate") && attribute.hasValue())
        .mapToLong(attribute ->
            convertValue(attribute.getValue()) instanceof Number number
                ? Math.clamp(Math.round(number.doubleValue()), 1, Integer.MAX_VALUE)
                : 1)
        .findFirst()
        .orElse(inheritedRate);
  }

  /** Takes alternating names and values, and omits the empty values. */
  private static Map<String, Object> collectFields(Object... namesAndValues) {
    Map<String, Object> fields = new HashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      Object value =
          namesAndValues[i + 1] instanceof ByteString id
              ? HexFormat.of().formatHex(id.toByteArray())
              : namesAndValues[i + 1];
      if (!value.equals("")) {
        fields.put((String) namesAndValues[i], value);
      }
    }
    return fields;
  }

  private static Map<String, Object> convertAttributes(List<KeyValue> attributes) {
    Map<String, Object> fields = new HashMap<>();
    attributes.forEach(
        attribute -> fields.put(attribute.getKey(), convertValue(attribute.getValue())));
    return fields;
  }

  private static Object convertValue(AnyValue value) {
    return switch (value.getValueCase()) {
      case STRING_VALUE -> value.getStringValue();
      case BOOL_VALUE -> value.getBoolValue();
      case INT_VALUE -> value.getIntValue();
      case DOUBLE_VALUE -> value.getDoubleValue();
      case BYTES_VALUE -> value.getBytesValue().toByteArray();
      case ARRAY_VALUE ->
          value.getArrayValue().getValuesList().stream().map(OtlpReference::convertValue).toList();
      case KVLIST_VALUE -> convertAttributes(value.getKvlistValue().getValuesList());
      default -> null;
    };
  }

  private static Object findField(Message message, String name) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
    return field == null ? null : message.getField(field);
  }

  private static <T> List<T> listField(Message message, String name, Class<T> type) {
    return findField(message, name) instanceof List<?> list
        ? list.stream().map(type::cast).toList()
        : List.of();
  }

  private static String getLastWord(Object constant) {
    return constant.toString().replaceAll(".*_", "").toLowerCase(Locale.ROOT);
  }
}
