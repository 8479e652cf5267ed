package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.ingest.decode.EventSink;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Stores a resource's or scope's value under a prefixed name if an inner attribute replaces it.
 * Otherwise the series of resources that differ only in that value would become one.
 */
final class HiddenAttributes {
  /** An embedded AnyValue in the input, with its length prefix, and its known member. */
  private record Value(String namePrefix, int start, int end, int memberTag, ByteBuffer member) {}

  private final ProtoReader input;
  private final EventSink sink;
  private final FieldWriter fields;

  // By field handle.
  private Map<Integer, Value> resourceValues = new HashMap<>();
  private Map<Integer, Value> scopeValues = new HashMap<>();

  HiddenAttributes(ProtoReader input, EventSink sink, FieldWriter fields) {
    this.input = input;
    this.sink = sink;
    this.fields = fields;
  }

  /** Reads the resource of the current message, which is its group. */
  void enterResource(int resourceTag, int attributesTag) {
    resourceValues = new HashMap<>();
    scopeValues = new HashMap<>();
    resourceValues = readHeader("resource.", resourceTag, attributesTag);
  }

  /** Reads the scope of the current message, which is its group. */
  void enterScope(int scopeTag, int attributesTag) {
    scopeValues = new HashMap<>();
    scopeValues = readHeader("scope.", scopeTag, attributesTag);
  }

  /** Puts the values that the remaining attributes of the current message replace. */
  void putHiddenValues(int attributesTag) {
    input.forEachMessage(attributesTag, () -> readAttribute("", (_, _) -> {}));
  }

  private Map<Integer, Value> readHeader(String namePrefix, int headerTag, int attributesTag) {
    Map<Integer, Value> values = new HashMap<>();
    input.forEachMessage(
        headerTag,
        () ->
            input.forEachMessage(
                attributesTag,
                () -> readAttribute(namePrefix, (value, field) -> values.put(field, value))));
    return values;
  }

  private Value readValue(String namePrefix) {
    int start = input.position();
    int outerLimit = input.enterMessage();
    int tag = fields.nestedValues().seekMember();
    int memberStart = input.position();
    if (tag != 0) {
      input.skipField(tag);
    }
    ByteBuffer member = ByteBuffer.wrap(input.array, memberStart, input.position() - memberStart);
    input.exitMessage(outerLimit);
    return new Value(namePrefix, start, input.position(), tag, member);
  }

  private void readAttribute(String namePrefix, ObjIntConsumer<Value> receiver) {
    int start = input.position();
    int keyLength = input.seekField(NestedValueWriter.KEY) ? input.readLength() : 0;
    int keyOffset = input.position();
    if (!input.seekFieldFrom(start, NestedValueWriter.VALUE)) {
      return;
    }
    Value value = readValue(namePrefix);
    int field = sink.resolveField(input.array, keyOffset, keyLength);
    receiver.accept(value, field);
    Value outer = scopeValues.getOrDefault(field, resourceValues.get(field));
    if (outer != null
        && !(outer.memberTag() == value.memberTag() && outer.member().equals(value.member()))) {
      byte[] name =
          (outer.namePrefix() + new String(input.array, keyOffset, keyLength, UTF_8))
              .getBytes(UTF_8);
      int remainingBytes = input.remainingBytes();
      input.restoreMessage(outer.start(), outer.end() - outer.start());
      fields.copyAnyValue(sink.resolveField(name, 0, name.length));
      input.restoreMessage(value.end(), remainingBytes);
    }
  }
}
