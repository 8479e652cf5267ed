package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import dev.baton.common.InvalidInputException;
import dev.baton.ingest.decode.InvalidEventException;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.OutputBuffer;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.json.JsonReader;
import dev.baton.ingest.otlp.MessageSchema.FieldSchema;
import org.jspecify.annotations.Nullable;

/** Converts one OTLP/JSON request to protobuf wire format, in one pass. */
final class JsonTranscoder {

  /** A level of nesting takes an AnyValue, a KeyValueList and a KeyValue. */
  private static final int MESSAGES_PER_LEVEL = 3;

  private static final int MAX_ENVELOPE_DEPTH = 12;

  /** Each costs as much time as several valid records. */
  private static final int MAX_FAULT_COUNT = 100_000;

  private final JsonReader json;
  private final OutputBuffer output;
  private final ProtoWriter writer;
  private final ScalarTranscoder scalars;
  private int faultCount;
  private @Nullable String firstUnknownName;

  JsonTranscoder(Slice body, OutputBuffer output) {
    this.json = new JsonReader(body);
    this.output = output;
    this.writer = new ProtoWriter(output);
    this.scalars = new ScalarTranscoder(json, writer);
  }

  void copyRequest(MessageSchema schema) {
    copyFields(schema, 0);
    json.requireEnd();
  }

  /** Returns the name of the first member that was skipped because OTLP has no such field. */
  @Nullable String firstUnknownName() {
    return firstUnknownName;
  }

  private void copyFields(MessageSchema schema, int depth) {
    for (json.beginObject(); json.readNextName(); ) {
      FieldSchema field = schema.findField(json);
      int valueStart = json.position();
      int outputStart = output.size();
      if (field == null) {
        skipUnknownMember(schema);
      } else if (!json.skipNull()) {
        try {
          copyField(field, depth);
        } catch (InvalidEventException | InvalidInputException e) {
          if (!schema.isRejectable() || ++faultCount > MAX_FAULT_COUNT) {
            throw e;
          }
          output.setSize(outputStart);
          replaceWithFault(valueStart, e);
        }
      }
    }
  }

  private void skipUnknownMember(MessageSchema schema) {
    if (firstUnknownName == null) {
      firstUnknownName = json.abbreviateText();
    }
    json.skipUnlimitedValue();
    if (schema.isRejectable()) {
      writer.writeVarint(ProtoReader.UNKNOWN_MEMBER);
      writer.writeVarint(0);
    }
  }

  /** Makes the decoder reject the current message. Throws if the member is not valid JSON. */
  private void replaceWithFault(int valueStart, RuntimeException fault) {
    json.rewindTo(valueStart);
    json.skipUnlimitedValue();
    byte[] message = String.valueOf(fault.getMessage()).getBytes(UTF_8);
    boolean isTooLarge = fault instanceof InvalidEventException invalid && invalid.isTooLarge();
    writer.writeVarint(isTooLarge ? ProtoReader.OVERSIZED_MEMBER : ProtoReader.INVALID_MEMBER);
    writer.writeBytes(message, 0, message.length);
  }

  private void copyField(FieldSchema field, int depth) {
    if (field.isRepeated()) {
      for (json.beginArray(); json.advanceToElement(); ) {
        copyValue(field, depth);
      }
    } else {
      copyValue(field, depth);
    }
  }

  private void copyValue(FieldSchema field, int depth) {
    MessageSchema messageType = field.messageType();
    if (messageType == null) {
      scalars.copyScalar(field);
    } else {
      writer.writeVarint(field.tag());
      copyMessage(messageType, depth + 1);
    }
  }

  private void copyMessage(MessageSchema schema, int depth) {
    Limits.checkNestingDepth((depth - MAX_ENVELOPE_DEPTH) / MESSAGES_PER_LEVEL);
    output.write(0);
    int start = output.size();
    copyFields(schema, depth);
    int length = output.size() - start;
    if (length <= Byte.MAX_VALUE) {
      output.array()[start - 1] = (byte) length;
      return;
    }
    if (depth > MAX_ENVELOPE_DEPTH) {
      Limits.checkValueSize(length);
    }
    // The length needs more than the one byte that was left for it.
    int shift = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    output.reserveBytes(shift);
    System.arraycopy(output.array(), start, output.array(), start + shift, length);
    output.setSize(start - 1);
    writer.writeVarint(length);
    output.setSize(start + shift + length);
  }
}
