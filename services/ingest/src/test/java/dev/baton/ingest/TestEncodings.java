package dev.baton.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.baton.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.msgpack.core.MessageBufferPacker;
import org.msgpack.core.MessagePack;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;

/** Encodes requests with other libraries than the decoders use. */
public final class TestEncodings {
  private TestEncodings() {}

  public static byte[] compressGzip(byte[] plain) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(compressed)) {
      gzip.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /**
   * Returns OTLP/JSON. The alternative spelling has snake_case, enum names and unquoted integers.
   */
  public static byte[] encodeOtlpJson(Message message, boolean isAlternative) {
    return Json.toBytes(convertMessage(message, isAlternative));
  }

  /** Encodes nested lists, maps and scalars. */
  public static byte[] encodeMessagePack(Object value) {
    try (MessageBufferPacker packer = MessagePack.newDefaultBufferPacker()) {
      packer.packValue(convertToMessagePack(value));
      return packer.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<String, Object> convertMessage(Message message, boolean isAlternative) {
    Map<String, Object> members = new LinkedHashMap<>();
    message
        .getAllFields()
        .forEach((field, value) ->
            members.put(
                isAlternative ? field.getName() : field.getJsonName(),
                convertField(field, value, isAlternative)));
    if (!message.getUnknownFields().asMap().isEmpty()) {
      members.put("futureField", Map.of("values", List.of(1, "x")));
    }
    return members;
  }

  private static Object convertField(FieldDescriptor field, Object value, boolean isAlternative) {
    return switch (value) {
      case List<?> list ->
          list.stream().map(element -> convertField(field, element, isAlternative)).toList();
      case Message nested -> convertMessage(nested, isAlternative);
      case ByteString bytes ->
          field.getName().endsWith("_id")
              ? (isAlternative ? HexFormat.of().withUpperCase() : HexFormat.of())
                  .formatHex(bytes.toByteArray())
              : (isAlternative ? Base64.getUrlEncoder().withoutPadding() : Base64.getEncoder())
                  .encodeToString(bytes.toByteArray());
      case EnumValueDescriptor constant ->
          isAlternative ? constant.getName() : (Object) constant.getNumber();
      case Long number -> {
        boolean isUnsigned =
            field.getType() == FieldDescriptor.Type.FIXED64
                || field.getType() == FieldDescriptor.Type.UINT64;
        String text = isUnsigned ? Long.toUnsignedString(number) : number.toString();
        yield isAlternative ? new BigInteger(text) : text;
      }
      default -> value;
    };
  }

  private static Value convertToMessagePack(Object value) {
    return switch (value) {
      case null -> ValueFactory.newNil();
      case Boolean flag -> ValueFactory.newBoolean(flag);
      case Double number -> ValueFactory.newFloat(number);
      case BigInteger number -> ValueFactory.newInteger(number);
      case Number number -> ValueFactory.newInteger(number.longValue());
      case Instant time -> ValueFactory.newTimestamp(time);
      case byte[] bytes -> ValueFactory.newBinary(bytes);
      case List<?> list ->
          ValueFactory.newArray(list.stream().map(TestEncodings::convertToMessagePack).toList());
      case Map<?, ?> map ->
          ValueFactory.newMap(
              map.entrySet().stream()
                  .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                  .map(TestEncodings::convertToMessagePack)
                  .toArray(Value[]::new));
      default -> ValueFactory.newString(value.toString());
    };
  }
}
