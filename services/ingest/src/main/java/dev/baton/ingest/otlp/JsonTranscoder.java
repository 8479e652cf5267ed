package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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

  /** The objects in the list of a member that OTLP does not have. */
  private record UnknownList(String name, int objectCount) {}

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
    FieldSchema recordList = schema.recordList();
    UnknownList unknownList = null;
    boolean hasKnownList = false;
    for (json.beginObject(); json.readNextName(); ) {
      FieldSchema field = schema.findField(json);
      int valueStart = json.position();
      int outputStart = output.size();
      if (field == null) {
        unknownList = skipUnknownMember(schema, unknownList);
      } else if (!json.skipNull()) {
        hasKnownList |= field.isRepeated();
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
    // Beside the known list, only another signal's resources are records rather than a later field.
    if (recordList != null
        && unknownList != null
        && (depth == 0
            ? hasKnownList && unknownList.name().startsWith("resource")
            : !hasKnownList)) {
      rejectUnknownList(recordList, unknownList);
    }
  }

  /** Returns {@code earlier}, with the member's objects added if they may be records. */
  private @Nullable UnknownList skipUnknownMember(
      MessageSchema schema, @Nullable UnknownList earlier) {
    if (firstUnknownName == null) {
      firstUnknownName = json.abbreviateText();
    }
    if (schema.isRejectable()) {
      writer.writeVarint(ProtoReader.UNKNOWN_MEMBER);
      writer.writeVarint(0);
    }
    if (schema.recordList() == null || json.peekByte() != '[') {
      json.skipUnlimitedValue();
      return earlier;
    }
    String name = earlier == null ? json.abbreviateText() : earlier.name();
    int objectCount = earlier == null ? 0 : earlier.objectCount();
    for (json.beginArray(); json.advanceToElement(); json.skipUnlimitedValue()) {
      objectCount += json.peekByte() == '{' ? 1 : 0;
    }
    return objectCount == 0 ? null : new UnknownList(name, objectCount);
  }

  /** Writes one invalid record under {@code list} for each object, so that the ack counts it. */
  private void rejectUnknownList(FieldSchema list, UnknownList unknown) {
    FieldSchema innerList = requireNonNull(list.messageType()).recordList();
    if (innerList != null) {
      int start = beginMessage(list);
      rejectUnknownList(innerList, unknown);
      endMessage(start);
      return;
    }
    var fault =
        new InvalidInputException(
            "the list \"%s\" is not a field of this OTLP message".formatted(unknown.name()));
    for (int i = 0; i < unknown.objectCount(); i++) {
      writeInvalidRecord(list, fault);
    }
  }

  private void writeInvalidRecord(FieldSchema list, RuntimeException fault) {
    if (++faultCount > MAX_FAULT_COUNT) {
      throw fault;
    }
    int start = beginMessage(list);
    writeFault(fault);
    endMessage(start);
  }

  /** Makes the decoder reject the current message. Throws if the member is not valid JSON. */
  private void replaceWithFault(int valueStart, RuntimeException fault) {
    json.rewindTo(valueStart);
    json.skipUnlimitedValue();
    writeFault(fault);
  }

  private void writeFault(RuntimeException fault) {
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
    } else if (field.isRepeated() && messageType.isRejectable() && json.peekByte() != '{') {
      json.skipUnlimitedValue();
      writeInvalidRecord(
          field,
          new InvalidInputException("expected an object in " + field.descriptor().getJsonName()));
    } else {
      copyMessage(field, messageType, depth + 1);
    }
  }

  private void copyMessage(FieldSchema field, MessageSchema schema, int depth) {
    Limits.checkNestingDepth((depth - MAX_ENVELOPE_DEPTH) / MESSAGES_PER_LEVEL);
    int start = beginMessage(field);
    copyFields(schema, depth);
    if (depth > MAX_ENVELOPE_DEPTH) {
      Limits.checkValueSize(output.size() - start);
    }
    endMessage(start);
  }

  /** Returns the argument for {@link #endMessage}. */
  private int beginMessage(FieldSchema field) {
    writer.writeVarint(field.tag());
    output.write(0);
    return output.size();
  }

  private void endMessage(int start) {
    int length = output.size() - start;
    if (length <= Byte.MAX_VALUE) {
      output.array()[start - 1] = (byte) length;
      return;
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
