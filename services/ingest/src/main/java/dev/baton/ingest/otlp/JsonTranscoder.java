package dev.baton.ingest.otlp;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import dev.baton.common.InvalidInputException;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.OutputBuffer;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.json.JsonReader;
import dev.baton.ingest.otlp.MessageSchema.FieldSchema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts one OTLP/JSON request to protobuf wire format, in one pass. */
final class JsonTranscoder {

  /** A level of nesting takes an AnyValue, a KeyValueList and a KeyValue. */
  private static final int MESSAGES_PER_LEVEL = 3;

  private static final int MAX_ENVELOPE_DEPTH = 12;
  private static final int MAX_LONG_DIGITS = 19;

  private final JsonReader json;
  private final OutputBuffer output;
  private @Nullable String firstUnknownName;

  JsonTranscoder(Slice body, OutputBuffer output) {
    this.json = new JsonReader(body);
    this.output = output;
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
      if (field == null) {
        if (firstUnknownName == null) {
          firstUnknownName = json.abbreviateText();
        }
        json.skipValue();
      } else if (!json.skipNull()) {
        copyField(field, depth);
      }
    }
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
    writeVarint(field.tag());
    MessageSchema messageType = field.messageType();
    if (messageType != null) {
      copyMessage(messageType, depth + 1);
      return;
    }
    try {
      copyScalar(field);
    } catch (IllegalArgumentException | ArithmeticException e) {
      String expected =
          isHexId(field) ? "hexadecimal ID" : field.type().name().toLowerCase(Locale.ROOT);
      throw new InvalidInputException(
          "%s \"%s\" is not a valid %s"
              .formatted(field.descriptor().getJsonName(), json.abbreviateText(), expected),
          e);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(field.descriptor().getJsonName() + ": " + e.getMessage(), e);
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
    writeVarint(length);
    output.setSize(start + shift + length);
  }

  private void copyScalar(FieldSchema field) {
    switch (field.type()) {
      case STRING -> {
        json.readString();
        writeBytes(json.text(), json.textOffset(), json.textLength());
      }
      case BYTES -> {
        byte[] bytes = readBinary(field);
        writeBytes(bytes, 0, bytes.length);
      }
      case BOOL -> writeVarint(json.readBoolean() ? 1 : 0);
      case ENUM -> writeVarint(readEnum(field));
      case INT32, INT64 -> writeVarint(readInteger(false));
      case UINT32, UINT64 -> writeVarint(readInteger(true));
      case SINT32, SINT64 -> writeVarint(CodedOutputStream.encodeZigZag64(readInteger(false)));
      case FIXED32, SFIXED32 -> writeFixed(readInteger(false), Integer.BYTES);
      case FIXED64 -> writeFixed(readInteger(true), Long.BYTES);
      case SFIXED64 -> writeFixed(readInteger(false), Long.BYTES);
      case DOUBLE -> {
        json.readValueAsText();
        writeFixed(Double.doubleToLongBits(json.parseDouble()), Long.BYTES);
      }
      case FLOAT, GROUP, MESSAGE ->
          throw new IllegalStateException("OTLP has no scalar of type " + field.type());
    }
  }

  private byte[] readBinary(FieldSchema field) {
    json.readString();
    Limits.checkValueSize(json.textLength());
    String text =
        new String(json.text(), json.textOffset(), json.textLength(), StandardCharsets.ISO_8859_1);
    return isHexId(field)
        ? HexFormat.of().parseHex(text)
        : Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
  }

  /** OTLP departs from protobuf's JSON mapping for trace and span IDs. */
  private static boolean isHexId(FieldSchema field) {
    return field.descriptor().getName().endsWith("_id");
  }

  private long readEnum(FieldSchema field) {
    boolean isName = json.peekByte() == '"';
    json.readValueAsText();
    EnumValueDescriptor value =
        isName ? field.descriptor().getEnumType().findValueByName(json.abbreviateText()) : null;
    return value != null ? value.getNumber() : parseInteger(false);
  }

  private long readInteger(boolean isUnsigned) {
    json.readValueAsText();
    return parseInteger(isUnsigned);
  }

  private long parseInteger(boolean isUnsigned) {
    boolean hasOnlyDigits = json.textLength() > 0;
    long value = 0;
    for (int i = 0; i < json.textLength(); i++) {
      int digit = json.text()[json.textOffset() + i] - '0';
      hasOnlyDigits &= digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    if (hasOnlyDigits && json.textLength() <= MAX_LONG_DIGITS && value >= 0) {
      return value;
    }
    String text = json.abbreviateText();
    return isUnsigned && (hasOnlyDigits || text.startsWith("-"))
        ? Long.parseUnsignedLong(text)
        : new BigDecimal(text).longValueExact();
  }

  private void writeBytes(byte[] bytes, int offset, int length) {
    writeVarint(length);
    output.write(bytes, offset, length);
  }

  private void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      output.write((int) rest | 0x80);
    }
    output.write((int) rest);
  }

  private void writeFixed(long value, int byteCount) {
    for (int i = 0; i < byteCount; i++) {
      output.write((int) (value >>> (8 * i)));
    }
  }
}
