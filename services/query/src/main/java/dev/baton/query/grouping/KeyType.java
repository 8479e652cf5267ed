package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.baton.common.CorruptDataException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The type of a breakdown value. A double that equals an integer is a {@link #LONG}. */
enum KeyType {
  BOOLEAN('b'),
  LONG('l'),
  DOUBLE('d'),
  STRING('s'),
  JSON('j'),
  MISSING('m');

  private record JsonText(String text) {
    @JsonValue
    @JsonRawValue
    @Override
    public String toString() {
      return text;
    }
  }

  private static final KeyType[] TYPES = values();

  final byte code;

  KeyType(char code) {
    this.code = (byte) code;
  }

  static KeyType fromCode(byte code) {
    for (KeyType type : TYPES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new CorruptDataException("unknown key type " + code);
  }

  /** Returns the value as Jackson serializes it. JSON has no number for a non-finite double. */
  @Nullable Object decodeValue(byte[] bytes, int offset, int length) {
    return switch (this) {
      case BOOLEAN -> ByteBuffer.wrap(bytes).getLong(offset) != 0;
      case LONG -> ByteBuffer.wrap(bytes).getLong(offset);
      case DOUBLE -> {
        Double value = ByteBuffer.wrap(bytes).getDouble(offset);
        yield Double.isFinite(value) ? value : value.toString();
      }
      case STRING -> new String(bytes, offset, length, UTF_8);
      case JSON -> new JsonText(new String(bytes, offset, length, UTF_8));
      case MISSING -> null;
    };
  }
}
