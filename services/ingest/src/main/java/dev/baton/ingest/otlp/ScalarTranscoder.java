package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import dev.baton.ingest.decode.InvalidEventException;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.json.JsonReader;
import dev.baton.ingest.otlp.MessageSchema.FieldSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;

/**
 * Converts the scalars of OTLP/JSON to protobuf, and accepts each form whose meaning is obvious.
 */
record ScalarTranscoder(JsonReader json, ProtoWriter writer) {
  private static final int MAX_LONG_DIGITS = 19;

  /** Bounds the cost of converting a number such as 1e999999999. */
  private static final int MAX_SCALE = 400;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  /** Writes the next value with its tag, or throws {@link InvalidEventException}. */
  void copyScalar(FieldSchema field) {
    if (field.type() != FieldDescriptor.Type.DOUBLE || !json.readNonFiniteNumber()) {
      json.readValueAsText();
    }
    try {
      switch (field.type()) {
        case STRING -> writeBytes(field, json.text(), json.textOffset(), json.textLength());
        case BYTES -> {
          Limits.checkValueSize(json.textLength());
          byte[] bytes = isId(field) ? parseId(field) : parseBase64();
          writeBytes(field, bytes, 0, bytes.length);
        }
        case BOOL -> writeInteger(field, parseBoolean() ? 1 : 0);
        case DOUBLE -> writeDouble(field.tag());
        default -> copyInteger(field);
      }
    } catch (IllegalArgumentException | ArithmeticException _) {
      copyUnreadableValue(field);
    }
  }

  /** An attribute or body such as {@code {"doubleValue": "n/a"}} keeps its text. */
  private void copyUnreadableValue(FieldSchema field) {
    if (!field.descriptor().getContainingType().getName().equals("AnyValue")) {
      String expected =
          isId(field) ? "hexadecimal ID" : field.type().name().toLowerCase(Locale.ROOT);
      throw new InvalidEventException(
          "%s \"%s\" is not a valid %s"
              .formatted(field.descriptor().getJsonName(), json.abbreviateText(), expected));
    }
    writer.writeVarint(NestedValueWriter.STRING_VALUE);
    writer.writeBytes(json.text(), json.textOffset(), json.textLength());
  }

  /** OTLP departs from protobuf's JSON mapping for trace and span IDs. */
  private static boolean isId(FieldSchema field) {
    return field.descriptor().getName().endsWith("_id");
  }

  /** An invalid ID is omitted, unless it is a span's own. */
  private byte[] parseId(FieldSchema field) {
    byte[] id = OtlpIds.parseText(json.text(), json.textOffset(), json.textLength());
    if (id != null) {
      return id;
    }
    FieldDescriptor descriptor = field.descriptor();
    if (descriptor.getContainingType().getName().equals("Span")
        && !descriptor.getName().equals("parent_span_id")) {
      throw new IllegalArgumentException();
    }
    return new byte[0];
  }

  private byte[] parseBase64() {
    String text = new String(json.text(), json.textOffset(), json.textLength(), ISO_8859_1);
    return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
  }

  private boolean parseBoolean() {
    boolean isTrue = json.isTextEqual(TRUE);
    if (!isTrue && !json.isTextEqual(FALSE)) {
      throw new IllegalArgumentException();
    }
    return isTrue;
  }

  private void copyInteger(FieldSchema field) {
    boolean hasOnlyDigits = true;
    long value = 0;
    for (int i = 0; i < json.textLength(); i++) {
      int digit = json.text()[json.textOffset() + i] - '0';
      hasOnlyDigits &= digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    if (!hasOnlyDigits || json.textLength() > MAX_LONG_DIGITS || value < 0) {
      copyUnusualInteger(field);
    } else if (json.textLength() > 0) {
      writeInteger(field, value);
    }
  }

  private void copyUnusualInteger(FieldSchema field) {
    if (field.type() == FieldDescriptor.Type.ENUM) {
      writeInteger(field, parseEnumName(field));
    } else if (!field.descriptor().getName().startsWith("dropped_")) { // Those are not stored.
      findDoubleAlternative(field)
          .ifPresentOrElse(
              alternative -> copyIntegerOrDouble(field, alternative),
              () -> writeInteger(field, parseTruncated(field)));
    }
  }

  /** Accepts "error" for STATUS_CODE_ERROR. Any unknown name means unspecified. */
  private int parseEnumName(FieldSchema field) {
    String suffix = "_" + json.abbreviateText().toUpperCase(Locale.ROOT);
    for (EnumValueDescriptor constant : field.descriptor().getEnumType().getValues()) {
      if (("_" + constant.getName()).endsWith(suffix)) {
        return constant.getNumber();
      }
    }
    return Character.isDigit(suffix.charAt(1)) ? (int) json.parseDouble() : 0;
  }

  /**
   * Returns {@code double_value} for {@code int_value}, and {@code as_double} for {@code as_int}.
   */
  private static Optional<FieldDescriptor> findDoubleAlternative(FieldSchema field) {
    return Optional.ofNullable(field.descriptor().getContainingOneof())
        .map(OneofDescriptor::getFields)
        .flatMap(members ->
            members.stream()
                .filter(member -> member.getType() == FieldDescriptor.Type.DOUBLE)
                .findFirst());
  }

  /** The JavaScript SDK writes every whole number as an integer, whatever its size. */
  private void copyIntegerOrDouble(FieldSchema field, FieldDescriptor alternative) {
    try {
      writeInteger(field, new BigDecimal(json.abbreviateText()).longValueExact());
    } catch (NumberFormatException | ArithmeticException _) {
      writeDouble(alternative.getNumber() * ProtoReader.FIELD + ProtoReader.FIXED64);
    }
  }

  private long parseTruncated(FieldSchema field) {
    BigDecimal decimal = new BigDecimal(json.abbreviateText());
    if (decimal.signum() < 0 && field.descriptor().getName().endsWith("time_unix_nano")) {
      return 0;
    }
    if (Math.abs((long) decimal.scale()) > MAX_SCALE) {
      throw new ArithmeticException();
    }
    BigInteger integer = decimal.toBigInteger();
    return switch (field.type()) {
      case UINT32, UINT64, FIXED64 -> Long.parseUnsignedLong(integer.toString());
      default -> integer.longValueExact();
    };
  }

  private void writeInteger(FieldSchema field, long value) {
    writer.writeVarint(field.tag());
    switch (field.type()) {
      case SINT32, SINT64 -> writer.writeVarint(CodedOutputStream.encodeZigZag64(value));
      case FIXED32, SFIXED32 -> writer.writeFixed(value, Integer.BYTES);
      case FIXED64, SFIXED64 -> writer.writeFixed(value, Long.BYTES);
      default -> writer.writeVarint(value);
    }
  }

  private void writeDouble(int tag) {
    double value = json.parseDouble();
    writer.writeVarint(tag);
    writer.writeFixed(Double.doubleToLongBits(value), Long.BYTES);
  }

  private void writeBytes(FieldSchema field, byte[] bytes, int offset, int length) {
    writer.writeVarint(field.tag());
    writer.writeBytes(bytes, offset, length);
  }
}
