package dev.baton.ingest.otlp;

import static dev.baton.ingest.otlp.ProtoReader.BYTES;
import static dev.baton.ingest.otlp.ProtoReader.FIELD;
import static dev.baton.ingest.otlp.ProtoReader.FIXED64;
import static dev.baton.ingest.otlp.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.common.Json;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.InvalidEventException;
import dev.baton.ingest.decode.JsonDoubles;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.OutputBuffer;
import dev.baton.ingest.decode.SizeLimitException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Stores OTLP arrays, maps and other composite values as JSON. */
final class NestedValueWriter {
  // KeyValue
  static final int KEY = 1 * FIELD + BYTES;
  static final int VALUE = 2 * FIELD + BYTES;

  // AnyValue
  static final int STRING_VALUE = 1 * FIELD + BYTES;
  static final int BOOL_VALUE = 2 * FIELD + VARINT;
  static final int INT_VALUE = 3 * FIELD + VARINT;
  static final int DOUBLE_VALUE = 4 * FIELD + FIXED64;
  static final int ARRAY_VALUE = 5 * FIELD + BYTES;
  static final int KVLIST_VALUE = 6 * FIELD + BYTES;
  static final int BYTES_VALUE = 7 * FIELD + BYTES;

  // ArrayValue and KeyValueList
  private static final int VALUES = 1 * FIELD + BYTES;

  /** Writes exactly one JSON value. */
  @FunctionalInterface
  interface JsonSource {
    void writeValue(JsonGenerator json) throws IOException;
  }

  private final ProtoReader input;
  private final EventSink sink;
  private @Nullable JsonGenerator generator;

  NestedValueWriter(ProtoReader input, EventSink sink) {
    this.input = input;
    this.sink = sink;
  }

  void putJson(int field, JsonSource source) {
    OutputBuffer text = renderJson(source);
    int length = text.size();
    text.setSize(0);
    sink.putJson(field, text.array(), 0, length);
  }

  private OutputBuffer renderJson(JsonSource source) {
    try {
      JsonGenerator json =
          generator != null
              ? generator
              : Json.MAPPER
                  .createGenerator(new OutputBuffer("a nested value", 2 * Limits.MAX_EVENT_BYTES))
                  .setRootValueSeparator(null);
      // A generator that a fault leaves inside a value is not used again.
      generator = null;
      source.writeValue(json);
      json.flush();
      generator = json;
      return (OutputBuffer) json.getOutputTarget();
    } catch (SizeLimitException _) {
      throw InvalidEventException.ofSize(
          "a nested value exceeds the limit for an event, " + Limits.MAX_EVENT_BYTES + " bytes");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the member of an AnyValue whose tag has just been read. */
  void writeMember(JsonGenerator json, int tag, int depth) throws IOException {
    switch (tag) {
      case STRING_VALUE -> {
        int length = input.readLength();
        json.writeUTF8String(input.array, input.skipBytes(length), length);
      }
      case BYTES_VALUE -> {
        int length = input.readLength();
        json.writeBinary(input.array, input.skipBytes(length), length);
      }
      case BOOL_VALUE -> json.writeBoolean(input.readVarint() != 0);
      case INT_VALUE -> json.writeNumber(input.readVarint());
      case DOUBLE_VALUE -> JsonDoubles.writeDouble(json, input.readDouble());
      case ARRAY_VALUE, KVLIST_VALUE -> {
        Limits.checkNestingDepth(depth);
        int outerLimit = input.enterMessage();
        if (tag == ARRAY_VALUE) {
          writeArray(json, depth + 1);
        } else {
          writeKeyValues(json, VALUES, depth + 1);
        }
        input.exitMessage(outerLimit);
      }
      default -> json.writeNull();
    }
  }

  /** Writes the current message's remaining KeyValues with {@code tag} as an object. */
  void writeKeyValues(JsonGenerator json, int tag, int depth) throws IOException {
    json.writeStartObject();
    while (input.seekField(tag)) {
      int outerLimit = input.enterMessage();
      int start = input.position();
      int keyLength = input.seekField(KEY) ? input.readLength() : 0;
      Limits.checkValueSize(keyLength);
      json.writeFieldName(new String(input.array, input.skipBytes(keyLength), keyLength, UTF_8));
      input.rewindTo(start);
      if (input.seekField(VALUE)) {
        writeAnyValue(json, depth);
      } else {
        json.writeNull();
      }
      input.exitMessage(outerLimit);
    }
    json.writeEndObject();
  }

  /** Skips to the first known member of the current AnyValue, and returns its tag or 0. */
  int seekMember() {
    while (input.hasRemaining()) {
      int tag = input.readTag();
      switch (tag) {
        case STRING_VALUE,
            BOOL_VALUE,
            INT_VALUE,
            DOUBLE_VALUE,
            ARRAY_VALUE,
            KVLIST_VALUE,
            BYTES_VALUE -> {
          return tag;
        }
        default -> input.skipField(tag);
      }
    }
    return 0;
  }

  private void writeArray(JsonGenerator json, int depth) throws IOException {
    json.writeStartArray();
    while (input.seekField(VALUES)) {
      writeAnyValue(json, depth);
    }
    json.writeEndArray();
  }

  private void writeAnyValue(JsonGenerator json, int depth) throws IOException {
    int outerLimit = input.enterMessage();
    writeMember(json, seekMember(), depth);
    input.exitMessage(outerLimit);
  }
}
