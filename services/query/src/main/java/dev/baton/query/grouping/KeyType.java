package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.baton.common.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

  /** A range of UTF-8. Views order by code point, and strings before JSON. */
  record TextView(boolean isJson, byte[] bytes, int start, int end) {
    int compareText(TextView other) {
      return isJson == other.isJson
          ? Arrays.compareUnsigned(bytes, start, end, other.bytes, other.start, other.end)
          : Boolean.compare(isJson, other.isJson);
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

  /** Like {@link #decodeValue}, but text is a {@link TextView} of {@code bytes}. */
  @Nullable Object viewValue(byte[] bytes, int offset, int length) {
    if (this == STRING || this == JSON) {
      return new TextView(this == JSON, bytes, offset, offset + length);
    }
    Object value = decodeValue(bytes, offset, length);
    return value instanceof String text
        ? new TextView(false, text.getBytes(UTF_8), 0, text.length())
        : value;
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
