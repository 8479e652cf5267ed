package dev.baton.ingest.otlp;

import java.util.List;

/** The fields that the OTLP mapping adds to a record's attributes. */
enum Field {
  TRACE_ID("trace.trace_id", true),
  SPAN_ID("trace.span_id", true),
  PARENT_ID("trace.parent_id", true),
  NAME("name", true),
  DURATION_MS("duration_ms", true),
  BODY("body", true),
  SEVERITY_TEXT("severity_text", true),
  TRACE_STATE("trace.trace_state"),
  LINK_TRACE_ID("trace.link.trace_id"),
  LINK_SPAN_ID("trace.link.span_id"),
  SPAN_KIND("span.kind"),
  STATUS_CODE("status_code", true),
  STATUS_MESSAGE("status_message", true),
  ERROR("error", true),
  SEVERITY("severity", true),
  SEVERITY_CODE("severity_code", true),
  EVENT_NAME("event.name"),
  SIGNAL_TYPE("meta.signal_type"),
  ANNOTATION_TYPE("meta.annotation_type"),
  LIBRARY_NAME("library.name"),
  LIBRARY_VERSION("library.version"),
  METRIC_NAME("metric.name"),
  METRIC_DESCRIPTION("metric.description"),
  METRIC_UNIT("metric.unit"),
  METRIC_TYPE("metric.type"),
  METRIC_TEMPORALITY("metric.temporality"),
  METRIC_MONOTONIC("metric.monotonic"),
  METRIC_START_TIME("metric.start_time_unix_nano"),
  METRIC_EXEMPLARS("metric.exemplars");

  static final int COUNT = values().length;

  static final List<Field> OF_SPANS =
      List.of(
          SIGNAL_TYPE,
          LIBRARY_NAME,
          LIBRARY_VERSION,
          TRACE_ID,
          SPAN_ID,
          PARENT_ID,
          NAME,
          DURATION_MS,
          TRACE_STATE,
          LINK_TRACE_ID,
          LINK_SPAN_ID,
          SPAN_KIND,
          STATUS_CODE,
          STATUS_MESSAGE,
          ERROR,
          ANNOTATION_TYPE);
  static final List<Field> OF_LOGS =
      List.of(
          SIGNAL_TYPE,
          LIBRARY_NAME,
          LIBRARY_VERSION,
          TRACE_ID,
          PARENT_ID,
          BODY,
          SEVERITY_TEXT,
          SEVERITY,
          SEVERITY_CODE,
          EVENT_NAME);
  static final List<Field> OF_METRICS =
      List.of(
          SIGNAL_TYPE,
          LIBRARY_NAME,
          LIBRARY_VERSION,
          METRIC_NAME,
          METRIC_DESCRIPTION,
          METRIC_UNIT,
          METRIC_TYPE,
          METRIC_TEMPORALITY,
          METRIC_MONOTONIC,
          METRIC_START_TIME,
          METRIC_EXEMPLARS);

  /** Queries interpret a data point by these, so no attribute may set one, even if it is absent. */
  static final List<Field> METRIC_DESCRIPTORS =
      List.of(
          SIGNAL_TYPE,
          METRIC_NAME,
          METRIC_TYPE,
          METRIC_TEMPORALITY,
          METRIC_MONOTONIC,
          METRIC_START_TIME);

  final String fieldName;

  /**
   * Whether the field keeps its value when the record has an attribute of the same name, which is
   * then renamed. An attribute replaces any other field.
   */
  final boolean isReserved;

  Field(String fieldName) {
    this(fieldName, false);
  }

  Field(String fieldName, boolean isReserved) {
    this.fieldName = fieldName;
    this.isReserved = isReserved;
  }

  /** Returns an array index. An {@code EnumMap} took 6% of the time to decode a span. */
  @SuppressWarnings("EnumOrdinal")
  int index() {
    return ordinal();
  }
}
