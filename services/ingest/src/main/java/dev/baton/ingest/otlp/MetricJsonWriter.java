package dev.baton.ingest.otlp;

import static dev.baton.ingest.otlp.ProtoReader.BYTES;
import static dev.baton.ingest.otlp.ProtoReader.FIELD;
import static dev.baton.ingest.otlp.ProtoReader.FIXED64;
import static dev.baton.ingest.otlp.ProtoReader.VARINT;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.CodedInputStream;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.otlp.NestedValueWriter.JsonSource;
import java.io.IOException;
import java.util.HexFormat;

/** Writes the repeated parts of the current data point as JSON. */
record MetricJsonWriter(ProtoReader input, NestedValueWriter nestedValues) {
  private static final int BUCKETS_OFFSET = 1 * FIELD + VARINT;
  private static final int BUCKET_COUNTS_NUMBER = 2;
  private static final int QUANTILE = 1 * FIELD + FIXED64;
  private static final int QUANTILE_VALUE = 2 * FIELD + FIXED64;
  private static final int EXEMPLAR_TIME = 2 * FIELD + FIXED64;
  private static final int EXEMPLAR_DOUBLE = 3 * FIELD + FIXED64;
  private static final int EXEMPLAR_SPAN_ID = 4 * FIELD + BYTES;
  private static final int EXEMPLAR_TRACE_ID = 5 * FIELD + BYTES;
  private static final int EXEMPLAR_INT = 6 * FIELD + FIXED64;
  private static final int EXEMPLAR_ATTRIBUTES = 7 * FIELD + BYTES;

  static void writeUnsigned(JsonGenerator json, long value) throws IOException {
    if (value >= 0) {
      json.writeNumber(value);
    } else {
      json.writeNumber(Long.toUnsignedString(value));
    }
  }

  void writeCounts(JsonGenerator json, int fieldNumber) throws IOException {
    writeNumbers(json, fieldNumber, FIXED64, _ -> writeUnsigned(json, input.readFixed64()));
  }

  void writeDoubles(JsonGenerator json, int fieldNumber) throws IOException {
    writeNumbers(json, fieldNumber, FIXED64, _ -> json.writeNumber(input.readDouble()));
  }

  /** Writes the embedded Buckets message at the reader's position. */
  void writeBuckets(JsonGenerator json) throws IOException {
    int outerLimit = input.enterMessage();
    int start = input.position();
    json.writeStartObject();
    json.writeNumberField(
        "offset",
        input.seekField(BUCKETS_OFFSET)
            ? CodedInputStream.decodeZigZag32((int) input.readVarint())
            : 0);
    json.writeFieldName("bucket_counts");
    input.rewindTo(start);
    writeNumbers(json, BUCKET_COUNTS_NUMBER, VARINT, _ -> writeUnsigned(json, input.readVarint()));
    json.writeEndObject();
    input.exitMessage(outerLimit);
  }

  void writeQuantiles(JsonGenerator json, int tag) throws IOException {
    writeMessages(json, tag, this::writeQuantileFields);
  }

  void writeExemplars(JsonGenerator json, int tag) throws IOException {
    writeMessages(json, tag, this::writeExemplarFields);
  }

  private void writeQuantileFields(JsonGenerator json) throws IOException {
    int start = input.position();
    json.writeNumberField(
        "quantile", input.seekFieldFrom(start, QUANTILE) ? input.readDouble() : 0);
    json.writeNumberField(
        "value", input.seekFieldFrom(start, QUANTILE_VALUE) ? input.readDouble() : 0);
  }

  private void writeExemplarFields(JsonGenerator json) throws IOException {
    int start = input.position();
    json.writeFieldName("time_unix_nano");
    writeUnsigned(json, input.seekFieldFrom(start, EXEMPLAR_TIME) ? input.readFixed64() : 0);
    if (input.seekFieldFrom(start, EXEMPLAR_DOUBLE)) {
      json.writeNumberField("value", input.readDouble());
    } else if (input.seekFieldFrom(start, EXEMPLAR_INT)) {
      json.writeNumberField("value", input.readFixed64());
    }
    writeId(
        json, "trace_id", input.seekFieldFrom(start, EXEMPLAR_TRACE_ID) ? input.readLength() : 0);
    writeId(json, "span_id", input.seekFieldFrom(start, EXEMPLAR_SPAN_ID) ? input.readLength() : 0);
    json.writeFieldName("attributes");
    input.rewindTo(start);
    nestedValues.writeKeyValues(json, EXEMPLAR_ATTRIBUTES, 0);
  }

  private void writeId(JsonGenerator json, String name, int length) throws IOException {
    Limits.checkValueSize(length);
    if (length > 0) {
      json.writeStringField(
          name, HexFormat.of().formatHex(input.array, input.position(), input.position() + length));
    }
  }

  private void writeMessages(JsonGenerator json, int tag, JsonSource messageFields)
      throws IOException {
    json.writeStartArray();
    while (input.seekField(tag)) {
      int outerLimit = input.enterMessage();
      json.writeStartObject();
      messageFields.writeValue(json);
      json.writeEndObject();
      input.exitMessage(outerLimit);
    }
    json.writeEndArray();
  }

  /** Writes a repeated field of numbers, which may be packed or not. */
  private void writeNumbers(JsonGenerator json, int fieldNumber, int wireType, JsonSource number)
      throws IOException {
    json.writeStartArray();
    while (input.hasRemaining()) {
      int tag = input.readTag();
      if (tag == fieldNumber * FIELD + BYTES) {
        int outerLimit = input.enterMessage();
        while (input.hasRemaining()) {
          number.writeValue(json);
        }
        input.exitMessage(outerLimit);
      } else if (tag == fieldNumber * FIELD + wireType) {
        number.writeValue(json);
      } else {
        input.skipField(tag);
      }
    }
    json.writeEndArray();
  }
}
