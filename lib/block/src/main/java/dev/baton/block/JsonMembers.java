package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the members of the objects in a JSON column. A member's path is the keys that lead to it,
 * joined by dots, and its type is the one that it would have as a top-level field. Not thread-safe.
 */
public final class JsonMembers {
  /** A long key with many members would otherwise give paths of quadratic total size. */
  private static final int MAX_LISTED_PATH_LENGTH = 1_024;

  private static final byte[] NO_TEXT = {};

  /**
   * A value as a column stores it: {@code text} if its type has a dictionary, else {@code bits}.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Member(ValueType type, long bits, byte[] text) {}

  /** Not shared, because a factory retains the keys that it has seen. Ingest has limited sizes. */
  private final JsonFactory parsers =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final String columnName;
  private final StringDictionary dictionary;

  public JsonMembers(Column column) {
    columnName = column.name();
    dictionary = column.readDictionary();
  }

  /** Passes the field name and type of each member of the dictionary entry {@code code}. */
  public void forEachMember(int code, BiConsumer<String, ValueType> action) {
    try (JsonParser json = openEntry(code)) {
      if (json.nextToken() == JsonToken.START_OBJECT) {
        visitMembers(json, columnName, action);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the last member at {@code path} of the dictionary entry {@code code}. */
  @Nullable Member findMember(int code, String path) {
    try (JsonParser json = openEntry(code)) {
      return json.nextToken() == JsonToken.START_OBJECT ? searchObject(json, code, path, 0) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JsonParser openEntry(int code) throws IOException {
    return parsers.createParser(
        dictionary.getUtf8Bytes(), dictionary.getUtf8Offset(code), dictionary.getUtf8Length(code));
  }

  private static void visitMembers(
      JsonParser json, String parent, BiConsumer<String, ValueType> action) throws IOException {
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      JsonToken token = json.nextToken();
      if (parent.length() + key.length() < MAX_LISTED_PATH_LENGTH) {
        String path = parent + "." + key;
        action.accept(path, classifyValue(json));
        if (token == JsonToken.START_OBJECT) {
          visitMembers(json, path, action);
        }
      }
      json.skipChildren();
    }
  }

  private @Nullable Member searchObject(JsonParser json, int code, String path, int pathOffset)
      throws IOException {
    Member found = null;
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      JsonToken token = json.nextToken();
      int keyEnd = pathOffset + key.length();
      if (path.startsWith(key, pathOffset)) {
        if (keyEnd == path.length()) {
          found = readMember(json, code);
        } else if (token == JsonToken.START_OBJECT && path.charAt(keyEnd) == '.') {
          Member inner = searchObject(json, code, path, keyEnd + 1);
          found = inner == null ? found : inner;
        }
      }
      json.skipChildren();
    }
    return found;
  }

  private Member readMember(JsonParser json, int code) throws IOException {
    ValueType type = classifyValue(json);
    return switch (type) {
      case STRING -> new Member(type, 0, json.getText().getBytes(UTF_8));
      case LONG -> new Member(type, json.getLongValue(), NO_TEXT);
      case DOUBLE -> new Member(type, Double.doubleToLongBits(json.getDoubleValue()), NO_TEXT);
      case BOOLEAN -> new Member(type, json.getBooleanValue() ? 1 : 0, NO_TEXT);
      case JSON -> new Member(type, 0, readJsonText(json, code));
    };
  }

  private byte[] readJsonText(JsonParser json, int code) throws IOException {
    if (json.currentToken().isScalarValue()) {
      return json.getText().getBytes(UTF_8);
    }
    int entryOffset = dictionary.getUtf8Offset(code);
    int start = (int) json.currentTokenLocation().getByteOffset();
    int end = (int) json.skipChildren().currentLocation().getByteOffset();
    return Arrays.copyOfRange(dictionary.getUtf8Bytes(), entryOffset + start, entryOffset + end);
  }

  private static ValueType classifyValue(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case VALUE_STRING -> ValueType.STRING;
      case VALUE_TRUE, VALUE_FALSE -> ValueType.BOOLEAN;
      case VALUE_NUMBER_INT ->
          json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? ValueType.JSON
              : ValueType.LONG;
      case VALUE_NUMBER_FLOAT ->
          Double.isFinite(json.getDoubleValue()) ? ValueType.DOUBLE : ValueType.JSON;
      default -> ValueType.JSON;
    };
  }
}
