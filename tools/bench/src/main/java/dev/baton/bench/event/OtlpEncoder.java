package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * Writes an OTLP export request in protobuf. Traces and logs share the numbers of their outer
 * fields.
 */
final class OtlpEncoder implements BatchEncoder {
  private static final byte[] SCOPE_NAME = "io.opentelemetry.http-server".getBytes(UTF_8);
  private static final byte[] INFO = "INFO".getBytes(UTF_8);
  private static final byte[] ERROR = "ERROR".getBytes(UTF_8);
  private static final int RESOURCE_ATTRIBUTES = 1;
  private static final int SPAN_ATTRIBUTES = 9;
  private static final int LOG_ATTRIBUTES = 6;
  private static final int SPAN_EVENT_ATTRIBUTES = 3;
  private static final int SEVERITY_INFO = 9;
  private static final int SEVERITY_ERROR = 17;

  private final ByteWriter output;
  private final Signal signal;
  private int resourceStart;
  private int scopeStart;

  OtlpEncoder(ByteWriter output, Signal signal) {
    this.output = output;
    this.signal = signal;
  }

  @Override
  public void beginResource(EventDraft event) {
    resourceStart = output.beginField(1); // resource_spans
    int attributesStart = output.beginField(1); // resource
    writeAttributes(RESOURCE_ATTRIBUTES, event.service.resourceFields(), event);
    output.endField(attributesStart);
    scopeStart = output.beginField(2); // scope_spans
    int nameStart = output.beginField(1); // scope
    output.writeBytesField(1, SCOPE_NAME);
    output.endField(nameStart);
  }

  @Override
  public void writeEvent(EventDraft event, int spanEventCount) {
    int start = output.beginField(2); // spans
    switch (signal) {
      case SPANS -> writeSpan(event, spanEventCount);
      case LOGS -> writeLogRecord(event);
    }
    output.endField(start);
  }

  @Override
  public void endResource() {
    output.endField(scopeStart);
    output.endField(resourceStart);
  }

  @Override
  public void endBatch() {}

  private void writeSpan(EventDraft event, int spanEventCount) {
    writeTraceId(1, event);
    writeSpanId(2, event.spanId);
    writeSpanId(4, event.parentSpanId);
    int nameStart = output.beginField(5);
    FieldCatalog.writeOperationName(event, output);
    output.endField(nameStart);
    output.writeVarintField(6, event.kind.code());
    output.writeFixed64Field(7, event.startTimeNs);
    output.writeFixed64Field(8, event.startTimeNs + event.durationUs * 1000);
    writeAttributes(SPAN_ATTRIBUTES, event.attributes, event);
    if (!event.service.isVaried()) {
      writeAttribute(SPAN_ATTRIBUTES, FieldCatalog.SPAN_MESSAGE, event);
    }
    for (int i = 0; i < spanEventCount; i++) {
      event.startSpanEvent();
      writeSpanEvent(event);
    }
    int statusStart = output.beginField(15);
    output.writeVarintField(3, event.getSpanStatus());
    output.endField(statusStart);
  }

  private void writeSpanEvent(EventDraft event) {
    int start = output.beginField(11);
    output.writeFixed64Field(1, event.startTimeNs);
    int nameStart = output.beginField(2);
    FieldCatalog.writeSpanEventName(event, output);
    output.endField(nameStart);
    writeAttributes(SPAN_EVENT_ATTRIBUTES, FieldCatalog.SPAN_EVENT_FIELDS, event);
    output.endField(start);
  }

  private void writeLogRecord(EventDraft event) {
    output.writeFixed64Field(1, event.startTimeNs);
    output.writeVarintField(2, event.isError() ? SEVERITY_ERROR : SEVERITY_INFO);
    output.writeBytesField(3, event.isError() ? ERROR : INFO);
    writeValue(5, FieldCatalog.LOG_BODY, event);
    writeAttributes(LOG_ATTRIBUTES, event.attributes, event);
    writeAttribute(LOG_ATTRIBUTES, FieldCatalog.OPERATION_NAME, event);
    writeAttribute(LOG_ATTRIBUTES, FieldCatalog.DURATION, event);
    writeTraceId(9, event);
    writeSpanId(10, event.spanId);
  }

  private void writeTraceId(int fieldNumber, EventDraft event) {
    int start = output.beginField(fieldNumber);
    output.writeBigEndian(event.traceIdHigh);
    output.writeBigEndian(event.traceIdLow);
    output.endField(start);
  }

  private void writeSpanId(int fieldNumber, long spanId) {
    int start = output.beginField(fieldNumber);
    output.writeBigEndian(spanId);
    output.endField(start);
  }

  private void writeAttributes(int fieldNumber, List<Field> fields, EventDraft event) {
    for (Field field : event.orderFields(fields)) {
      writeAttribute(fieldNumber, field, event);
    }
  }

  private void writeAttribute(int fieldNumber, Field field, EventDraft event) {
    int start = output.beginField(fieldNumber);
    int nameStart = output.beginField(1);
    field.writeName(event, output);
    output.endField(nameStart);
    writeValue(2, field, event);
    output.endField(start);
  }

  /** Writes an {@code AnyValue}. */
  private void writeValue(int fieldNumber, Field field, EventDraft event) {
    int start = output.beginField(fieldNumber);
    writeValueContents(field, event);
    output.endField(start);
  }

  private void writeValueContents(Field field, EventDraft event) {
    switch (field) {
      case Field.Namespaced namespaced -> writeValueContents(namespaced.field(), event);
      case Field.Repeated repeated -> {
        int arrayStart = output.beginField(5);
        for (int remaining = event.drawArrayLength(); remaining > 0; remaining--) {
          writeValue(1, repeated.element(), event);
        }
        output.endField(arrayStart);
      }
      case Field.Nested nested -> {
        int membersStart = output.beginField(6);
        writeAttributes(1, nested.members(), event);
        output.endField(membersStart);
      }
      case Field.Text text -> {
        int textStart = output.beginField(1);
        text.writer().accept(event, output);
        output.endField(textStart);
      }
      case Field.Flag flag -> output.writeVarintField(2, flag.value().test(event) ? 1 : 0);
      case Field.Integral integral ->
          output.writeVarintField(3, integral.value().applyAsLong(event));
      case Field.Fractional fractional ->
          output.writeFixed64Field(
              4, Double.doubleToLongBits(fractional.thousandths().applyAsLong(event) / 1000.0));
    }
  }
}
