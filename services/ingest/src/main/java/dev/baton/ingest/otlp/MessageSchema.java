package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.baton.ingest.json.JsonReader;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a protobuf message type by their JSON names. Immutable once built. */
final class MessageSchema {
  /**
   * One spelling of a field's name.
   *
   * @param messageType null unless the field holds a message
   */
  record FieldSchema(
      byte[] name,
      int tag,
      FieldDescriptor.Type type,
      boolean isRepeated,
      FieldDescriptor descriptor,
      @Nullable MessageSchema messageType) {}

  private FieldSchema[] fields = {};

  private MessageSchema() {}

  static MessageSchema buildSchema(Descriptor root) {
    return buildOnce(root, new HashMap<>());
  }

  /** Returns the field whose name, in lowerCamelCase or snake_case, {@code json} has just read. */
  @Nullable FieldSchema findField(JsonReader json) {
    for (FieldSchema field : fields) {
      if (field.name().length == json.textLength() && json.isTextEqual(field.name())) {
        return field;
      }
    }
    return null;
  }

  private static MessageSchema buildOnce(Descriptor type, Map<Descriptor, MessageSchema> built) {
    MessageSchema schema = built.get(type);
    if (schema == null) {
      schema = new MessageSchema();
      built.put(type, schema);
      schema.fields =
          Stream.concat(
                  type.getFields().stream()
                      .map(field -> describeField(field.getJsonName(), field, built)),
                  type.getFields().stream()
                      .map(field -> describeField(field.getName(), field, built)))
              .toArray(FieldSchema[]::new);
    }
    return schema;
  }

  private static FieldSchema describeField(
      String name, FieldDescriptor field, Map<Descriptor, MessageSchema> built) {
    return new FieldSchema(
        name.getBytes(UTF_8),
        field.getNumber() * ProtoReader.FIELD + field.getLiteType().getWireType(),
        field.getType(),
        field.isRepeated(),
        field,
        field.getType() == FieldDescriptor.Type.MESSAGE
            ? buildOnce(field.getMessageType(), built)
            : null);
  }
}
