package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.baton.ingest.json.JsonReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

  private static final Set<String> REJECTABLE_TYPES =
      Set.of(
          "Resource",
          "InstrumentationScope",
          "Span",
          "Event",
          "Link",
          "LogRecord",
          "Metric",
          "Gauge",
          "Sum",
          "Histogram",
          "ExponentialHistogram",
          "Summary");
  private static final Pattern RECORD_LIST_NAME =
      Pattern.compile("(resource_|scope_)?(spans|logs|metrics)|log_records|data_points");

  private final boolean isRejectable;
  private FieldSchema[] fields = {};
  private @Nullable FieldSchema recordList;

  private MessageSchema(Descriptor type) {
    isRejectable =
        REJECTABLE_TYPES.contains(type.getName()) || type.getName().endsWith("DataPoint");
  }

  /** Returns whether the decoders can reject a message of this type, and continue with the next. */
  boolean isRejectable() {
    return isRejectable;
  }

  /** Returns the repeated field that has this type's records, or their groups. */
  @Nullable FieldSchema recordList() {
    return recordList;
  }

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
      schema = new MessageSchema(type);
      built.put(type, schema);
      schema.fields =
          Stream.concat(
                  type.getFields().stream()
                      .map(field -> describeField(field.getJsonName(), field, built)),
                  type.getFields().stream()
                      .map(field -> describeField(field.getName(), field, built)))
              .toArray(FieldSchema[]::new);
      schema.fields =
          Stream.concat(
                  Stream.of(schema.fields),
                  Stream.of(schema.fields)
                      .filter(field -> field.descriptor().getName().startsWith("scope"))
                      .flatMap(MessageSchema::listRetiredSpellings))
              .toArray(FieldSchema[]::new);
      schema.recordList =
          Stream.of(schema.fields)
              .filter(field -> RECORD_LIST_NAME.matcher(field.descriptor().getName()).matches())
              .findFirst()
              .orElse(null);
    }
    return schema;
  }

  /** Before OTLP 0.15, a scope was called an instrumentation library. */
  private static Stream<FieldSchema> listRetiredSpellings(FieldSchema field) {
    return Stream.of("instrumentationLibrary", "instrumentation_library")
        .map(prefix ->
            new FieldSchema(
                new String(field.name(), UTF_8).replace("scope", prefix).getBytes(UTF_8),
                field.isRepeated() ? RequestDecoder.RETIRED_SCOPE_GROUPS : field.tag(),
                field.type(),
                field.isRepeated(),
                field.descriptor(),
                field.messageType()));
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
