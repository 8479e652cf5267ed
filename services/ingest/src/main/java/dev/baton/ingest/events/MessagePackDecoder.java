package dev.baton.ingest.events;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.InvalidEventException;
import dev.baton.ingest.decode.JsonDoubles;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.Rejections;
import dev.baton.ingest.decode.Slice;
import java.io.IOException;
import java.time.DateTimeException;
import org.msgpack.core.ExtensionTypeHeader;
import org.msgpack.core.MessageFormat;
import org.msgpack.core.MessageInsufficientBufferException;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePackException;
import org.msgpack.core.MessageUnpacker;
import org.msgpack.value.ValueType;

/**
 * Converts MessagePack to JSON for {@code jsonDecoder}, so that both encodings share one mapping to
 * events. Timestamps become RFC 3339 strings, and binary values and other extensions become Base64.
 */
public record MessagePackDecoder(EventsDecoder jsonDecoder) implements BodyDecoder {
  /** The batch, the event and its data enclose a field's value. */
  private static final int ENVELOPE_DEPTH = 3;

  @Override
  public String getIdentity() {
    return jsonDecoder.getIdentity();
  }

  @Override
  public void decodeBody(Slice body, EventSink sink) {
    try (MessageUnpacker input =
            MessagePack.newDefaultUnpacker(body.array(), body.offset(), body.length());
        JsonGenerator output =
            Json.MAPPER.createGenerator(sink.transcodedBody()).setRootValueSeparator(null)) {
      new Transcoder(body, input, output, sink.rejections()).copyValue(-ENVELOPE_DEPTH);
      if (input.hasNext()) {
        throw new InvalidInputException(
            "the body continues after its MessagePack value, at byte " + input.getTotalReadBytes());
      }
    } catch (MessageInsufficientBufferException e) {
      throw new InvalidInputException("the MessagePack body is truncated", e);
    } catch (IOException | MessagePackException e) {
      throw new InvalidInputException("the body is not valid MessagePack: " + e.getMessage(), e);
    }
    jsonDecoder.decodeBody(sink.transcodedBody().toSlice(), sink);
  }

  /** Writes the punctuation itself, because the generator takes names only as strings. */
  private static final class Transcoder {
    private final Slice body;
    private final MessageUnpacker input;
    private final JsonGenerator output;
    private final Rejections rejections;

    /** The index in the batch of the current event, or -1 if the body is no batch. */
    private int eventIndex = -1;

    Transcoder(Slice body, MessageUnpacker input, JsonGenerator output, Rejections rejections) {
      this.body = body;
      this.input = input;
      this.output = output;
      this.rejections = rejections;
    }

    /** Rejects the current event, and writes an empty string for its invalid value or key. */
    private void rejectEvent(InvalidEventException cause) throws IOException {
      if (eventIndex < 0) {
        throw cause;
      }
      rejections.addPart(eventIndex, 1, cause);
      output.writeString("");
    }

    /** Consumes an invalid value, and writes nothing of it, before it throws. */
    void copyValue(int depth) throws IOException {
      MessageFormat format = input.getNextFormat();
      switch (format.getValueType()) {
        case NIL -> {
          input.unpackNil();
          output.writeNull();
        }
        case BOOLEAN -> output.writeBoolean(input.unpackBoolean());
        case INTEGER -> {
          if (format == MessageFormat.UINT64) {
            output.writeNumber(input.unpackBigInteger());
          } else {
            output.writeNumber(input.unpackLong());
          }
        }
        case FLOAT -> copyDouble();
        case STRING -> copyString();
        case BINARY -> {
          int length = input.unpackBinaryHeader();
          output.writeBinary(body.array(), skipPayload(length), length);
        }
        case ARRAY -> copyArray(depth);
        case MAP -> copyMap(depth);
        case EXTENSION -> {
          ExtensionTypeHeader header = input.unpackExtensionTypeHeader();
          if (header.isTimestampType()) {
            copyTimestamp(header);
          } else {
            output.writeBinary(body.array(), skipPayload(header.getLength()), header.getLength());
          }
        }
      }
    }

    private void copyDouble() throws IOException {
      double value = input.unpackDouble();
      if (Double.isFinite(value)) {
        JsonDoubles.writeDouble(output, value);
      } else {
        // The generator would quote it, but the parser takes these literals as doubles.
        output.writeNumber(Double.toString(value));
      }
    }

    private void copyTimestamp(ExtensionTypeHeader header) throws IOException {
      int length = header.getLength();
      if (length != 4 && length != 8 && length != 12) {
        skipPayload(length);
        throw new InvalidEventException(
            "a MessagePack timestamp has " + length + " bytes instead of 4, 8 or 12");
      }
      try {
        output.writeString(input.unpackTimestamp(header).toString());
      } catch (DateTimeException | ArithmeticException _) {
        throw new InvalidEventException("the seconds of a MessagePack timestamp are out of range");
      }
    }

    private void copyKey(int depth) throws IOException {
      ValueType type = input.getNextFormat().getValueType();
      try {
        if (type.isRawType()) {
          copyString();
        } else {
          convertKey(type, depth);
        }
      } catch (InvalidEventException e) {
        rejectEvent(e);
      }
    }

    private void convertKey(ValueType type, int depth) throws IOException {
      switch (type) {
        case NIL, BOOLEAN, INTEGER, FLOAT -> output.writeString(input.unpackValue().toString());
        case STRING, BINARY, EXTENSION -> copyValue(depth);
        case ARRAY, MAP -> {
          input.skipValue();
          throw new InvalidEventException("the key of a map is an array or a map");
        }
      }
    }

    private void checkDepth(int depth) throws IOException {
      if (depth >= Limits.MAX_NESTING_DEPTH) {
        input.skipValue();
      }
      Limits.checkNestingDepth(depth);
    }

    private void copyString() throws IOException {
      int length = input.unpackRawStringHeader();
      output.writeUTF8String(body.array(), skipPayload(length), length);
    }

    private void copyArray(int depth) throws IOException {
      checkDepth(depth);
      int count = input.unpackArrayHeader();
      output.writeRaw('[');
      for (int i = 0; i < count; i++) {
        eventIndex = depth == -ENVELOPE_DEPTH ? i : eventIndex;
        writeSeparator(i);
        try {
          copyValue(depth + 1);
        } catch (InvalidEventException e) {
          rejectEvent(e);
        }
      }
      output.writeRaw(']');
    }

    private void copyMap(int depth) throws IOException {
      checkDepth(depth);
      int count = input.unpackMapHeader();
      output.writeRaw('{');
      for (int i = 0; i < count; i++) {
        writeSeparator(i);
        copyKey(depth);
        output.writeRaw(':');
        try {
          copyValue(depth + 1);
        } catch (InvalidEventException e) {
          rejectEvent(e);
        }
      }
      output.writeRaw('}');
    }

    private void writeSeparator(int index) throws IOException {
      if (index > 0) {
        output.writeRaw(',');
      }
    }

    /**
     * Returns the payload's offset. The library would allocate {@code length} before checking it.
     */
    private int skipPayload(int length) throws IOException {
      int offset = body.offset() + (int) input.getTotalReadBytes();
      if (length > body.end() - offset) {
        throw new MessageInsufficientBufferException();
      }
      input.readPayloadAsReference(length);
      Limits.checkValueSize(length);
      return offset;
    }
  }
}
