package dev.baton.ingest.events;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.Slice;
import java.io.IOException;
import java.time.DateTimeException;
import org.msgpack.core.ExtensionTypeHeader;
import org.msgpack.core.MessageFormat;
import org.msgpack.core.MessageInsufficientBufferException;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePackException;
import org.msgpack.core.MessageUnpacker;

/**
 * Converts MessagePack to JSON for {@code jsonDecoder}, so that both encodings share one mapping to
 * events. Timestamps become RFC 3339 strings, and binary values become Base64.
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
      new Transcoder(body, input, output).copyValue(-ENVELOPE_DEPTH);
      if (input.hasNext()) {
        throw new InvalidInputException(
            "the body continues after its MessagePack value, at byte " + input.getTotalReadBytes());
      }
    } catch (MessageInsufficientBufferException e) {
      throw new InvalidInputException("the MessagePack body is truncated", e);
    } catch (IOException | MessagePackException | DateTimeException | ArithmeticException e) {
      throw new InvalidInputException("the body is not valid MessagePack: " + e.getMessage(), e);
    }
    jsonDecoder.decodeBody(sink.transcodedBody().toSlice(), sink);
  }

  /** Writes the punctuation itself, because the generator takes names only as strings. */
  private record Transcoder(Slice body, MessageUnpacker input, JsonGenerator output) {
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
        case FLOAT -> output.writeNumber(input.unpackDouble());
        case STRING -> copyString();
        case BINARY -> {
          int length = input.unpackBinaryHeader();
          output.writeBinary(body.array(), skipPayload(length), length);
        }
        case ARRAY -> copyArray(depth);
        case MAP -> copyMap(depth);
        case EXTENSION -> {
          ExtensionTypeHeader header = input.unpackExtensionTypeHeader();
          if (!header.isTimestampType()) {
            throw new InvalidInputException(
                "MessagePack extension type " + header.getType() + " is not supported");
          }
          output.writeString(input.unpackTimestamp(header).toString());
        }
      }
    }

    private void copyString() throws IOException {
      int length = input.unpackRawStringHeader();
      output.writeUTF8String(body.array(), skipPayload(length), length);
    }

    private void copyArray(int depth) throws IOException {
      Limits.checkNestingDepth(depth);
      int count = input.unpackArrayHeader();
      output.writeRaw('[');
      for (int i = 0; i < count; i++) {
        writeSeparator(i);
        copyValue(depth + 1);
      }
      output.writeRaw(']');
    }

    private void copyMap(int depth) throws IOException {
      Limits.checkNestingDepth(depth);
      int count = input.unpackMapHeader();
      output.writeRaw('{');
      for (int i = 0; i < count; i++) {
        writeSeparator(i);
        copyString();
        output.writeRaw(':');
        copyValue(depth + 1);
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
      Limits.checkValueSize(length);
      input.readPayloadAsReference(length);
      return offset;
    }
  }
}
