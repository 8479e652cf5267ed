package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Writes an Events API batch in JSON, with the fields that the same events have in OTLP. */
final class EventsApiEncoder implements BatchEncoder {
  private static final long SECOND_NS = 1_000_000_000;
  private static final Field TRACE_ID =
      Field.ofText(
          "trace.trace_id",
          (event, output) -> {
            output.writeHex(event.traceIdHigh, 16);
            output.writeHex(event.traceIdLow, 16);
          });
  private static final List<Field> FIXED_SPAN_FIELDS =
      Stream.concat(
              createSpanFields(Field.ofSkewedChoice("span.kind", "server")).stream(),
              Stream.of(FieldCatalog.SPAN_MESSAGE))
          .toList();
  private static final List<Field> VARIED_SPAN_FIELDS =
      createSpanFields(
          Field.ofChoice(
              "span.kind",
              event -> event.kind.code() - 1,
              "internal",
              "server",
              "client",
              "producer",
              "consumer"));
  private static final Field ENCLOSING_SPAN_ID =
      Field.ofHex("trace.parent_id", 16, event -> event.spanId);
  private static final List<Field> SPAN_EVENT_FIELDS =
      List.of(
          TRACE_ID,
          ENCLOSING_SPAN_ID,
          Field.ofText("name", FieldCatalog::writeSpanEventName),
          Field.ofSkewedChoice("meta.annotation_type", "span_event"));
  private static final List<Field> LOG_FIELDS =
      List.of(
          TRACE_ID,
          ENCLOSING_SPAN_ID,
          FieldCatalog.OPERATION_NAME,
          FieldCatalog.DURATION,
          Field.ofChoice("severity_text", event -> event.isError() ? 1 : 0, "INFO", "ERROR"),
          Field.ofChoice("severity", event -> event.isError() ? 1 : 0, "info", "error"),
          Field.ofSkewedChoice("meta.signal_type", "log"),
          FieldCatalog.LOG_BODY);

  private final ByteWriter output;
  private final Signal signal;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Long, byte[]> prefixBySecond = new HashMap<>();

  EventsApiEncoder(ByteWriter output, Signal signal) {
    this.output = output;
    this.signal = signal;
    output.writeByte('[');
  }

  @Override
  public void beginResource(EventDraft event) {}

  @Override
  public void writeEvent(EventDraft event, int spanEventCount) {
    List<Field> spanFields = event.service.isVaried() ? VARIED_SPAN_FIELDS : FIXED_SPAN_FIELDS;
    fields.addAll(signal == Signal.SPANS ? spanFields : LOG_FIELDS);
    finishEvent(event.attributes, event);
    for (int i = 0; i < spanEventCount; i++) {
      event.startSpanEvent();
      fields.addAll(SPAN_EVENT_FIELDS);
      finishEvent(FieldCatalog.SPAN_EVENT_FIELDS, event);
    }
  }

  @Override
  public void endResource() {}

  @Override
  public void endBatch() {
    output.replaceLastByte(']');
  }

  private static List<Field> createSpanFields(Field kind) {
    return List.of(
        TRACE_ID,
        Field.ofHex("trace.span_id", 16, event -> event.spanId),
        Field.ofHex("trace.parent_id", 16, event -> event.parentSpanId),
        FieldCatalog.OPERATION_NAME,
        FieldCatalog.DURATION,
        kind,
        Field.ofInteger("status_code", EventDraft::getSpanStatus));
  }

  /** Writes an event of {@link #fields}, the resource's fields and {@code attributes}. */
  private void finishEvent(List<Field> attributes, EventDraft event) {
    fields.addAll(event.service.resourceFields());
    fields.addAll(attributes);
    output.writeBytes(
        prefixBySecond.computeIfAbsent(
            event.startTimeNs / SECOND_NS,
            second ->
                ("{\"time\":\"" + Instant.ofEpochSecond(second))
                    .replace('Z', '.')
                    .getBytes(UTF_8)));
    output.writeDecimal(event.startTimeNs % SECOND_NS, 9);
    output.writeAscii("Z\",\"data\":");
    writeObject(fields, event);
    output.writeAscii("},");
    fields.clear();
  }

  private void writeObject(List<Field> members, EventDraft event) {
    output.writeByte('{');
    for (Field field : event.orderFields(members)) {
      output.writeByte('"');
      field.writeName(event, output);
      output.writeAscii("\":");
      writeValue(field, event);
      output.writeByte(',');
    }
    output.replaceLastByte('}');
  }

  private void writeValue(Field field, EventDraft event) {
    switch (field) {
      case Field.Namespaced namespaced -> writeValue(namespaced.field(), event);
      case Field.Nested nested -> writeObject(nested.members(), event);
      case Field.Repeated repeated -> {
        output.writeByte('[');
        for (int remaining = event.drawArrayLength(); remaining > 0; remaining--) {
          writeValue(repeated.element(), event);
          output.writeByte(',');
        }
        output.replaceLastByte(']');
      }
      case Field.Text text -> {
        output.writeByte('"');
        text.writer().accept(event, output);
        output.writeByte('"');
      }
      case Field.Flag flag -> output.writeAscii(Boolean.toString(flag.value().test(event)));
      case Field.Integral integral -> output.writeDecimal(integral.value().applyAsLong(event));
      case Field.Fractional fractional -> {
        long thousandths = fractional.thousandths().applyAsLong(event);
        output.writeDecimal(thousandths / 1000);
        output.writeByte('.');
        output.writeDecimal(thousandths % 1000, 3);
      }
    }
  }
}
