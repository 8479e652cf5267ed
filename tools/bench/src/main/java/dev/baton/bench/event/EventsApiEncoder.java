package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
  private static final List<Field> SPAN_FIELDS =
      List.of(
          TRACE_ID,
          Field.ofText("trace.span_id", (event, output) -> output.writeHex(event.spanId, 16)),
          Field.ofText(
              "trace.parent_id", (event, output) -> output.writeHex(event.parentSpanId, 16)),
          FieldCatalog.OPERATION_NAME,
          FieldCatalog.DURATION,
          Field.ofSkewedChoice("span.kind", "server"),
          Field.ofInteger("status_code", EventDraft::getSpanStatus),
          FieldCatalog.SPAN_MESSAGE);
  private static final List<Field> LOG_FIELDS =
      List.of(
          TRACE_ID,
          Field.ofText("trace.parent_id", (event, output) -> output.writeHex(event.spanId, 16)),
          FieldCatalog.OPERATION_NAME,
          FieldCatalog.DURATION,
          Field.ofChoice("severity_text", event -> event.isError() ? 1 : 0, "INFO", "ERROR"),
          Field.ofChoice("severity", event -> event.isError() ? 1 : 0, "info", "error"),
          Field.ofSkewedChoice("meta.signal_type", "log"),
          FieldCatalog.LOG_BODY);

  private final ByteWriter output;
  private final List<Field> signalFields;
  private final Map<Long, byte[]> prefixBySecond = new HashMap<>();

  EventsApiEncoder(ByteWriter output, Signal signal) {
    this.output = output;
    signalFields = signal == Signal.SPANS ? SPAN_FIELDS : LOG_FIELDS;
    output.writeByte('[');
  }

  @Override
  public void beginResource(EventDraft event) {}

  @Override
  public void writeEvent(EventDraft event) {
    output.writeBytes(
        prefixBySecond.computeIfAbsent(
            event.startTimeNs / SECOND_NS,
            second ->
                ("{\"time\":\"" + Instant.ofEpochSecond(second))
                    .replace('Z', '.')
                    .getBytes(UTF_8)));
    output.writeDecimal(event.startTimeNs % SECOND_NS, 9);
    output.writeAscii("Z\",\"data\":{");
    writeFields(signalFields, event);
    writeFields(event.service.resourceFields(), event);
    writeFields(event.service.eventFields(), event);
    output.replaceLastByte('}');
    output.writeAscii("},");
  }

  @Override
  public void endResource() {}

  @Override
  public void endBatch() {
    output.replaceLastByte(']');
  }

  /** Ends each member with a comma. */
  private void writeFields(List<Field> fields, EventDraft event) {
    for (Field field : fields) {
      output.writeByte('"');
      output.writeBytes(field.name());
      output.writeAscii("\":");
      writeValue(field, event);
      output.writeByte(',');
    }
  }

  private void writeValue(Field field, EventDraft event) {
    switch (field) {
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
