package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.ingest.decode.EventSink;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * Stores a resource's or scope's value under a prefixed name if an inner attribute replaces it.
 * Otherwise the series of resources that differ only in that value would become one.
 */
final class HiddenAttributes {
  // The levels of attributes, from the outermost. Only the first two can be hidden.
  private static final int RESOURCE = 0;
  private static final int SCOPE = 1;
  private static final int METRIC = 2;
  private static final int POINT = 3;

  /** An embedded AnyValue in the input, with its length prefix, and its known member. */
  private record Value(int depth, int start, int end, int memberTag, ByteBuffer member) {}

  /**
   * An attribute at {@code depth} hides the value at {@code start}, which goes to {@code field}.
   */
  private record Hidden(int depth, String name, int field, int start, int end) {}

  private final ProtoReader input;
  private final EventSink sink;
  private final FieldWriter fields;
  private final Set<Hidden> hiddenValues = new LinkedHashSet<>();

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
    resourceValues = readHeader(RESOURCE, resourceTag, attributesTag);
  }

  /** Reads the scope of the current message, which is its group. */
  void enterScope(int scopeTag, int attributesTag) {
    scopeValues = new HashMap<>();
    scopeValues = readHeader(SCOPE, scopeTag, attributesTag);
  }

  /** Reads the metadata of the current message, which is a metric. */
  void enterMetric(int metadataTag) {
    readInnerAttributes(METRIC, metadataTag);
  }

  /**
   * Call before the point's own fields are put, so that those keep their names.
   *
   * @param addedTimeNs if positive, each new field F gets it as {@code meta.added.F}, from which a
   *     query learns that the series without those fields ended then
   */
  void putHiddenValues(int attributesTag, long addedTimeNs) {
    int start = input.position();
    int length = input.remainingBytes();
    readInnerAttributes(POINT, attributesTag);
    for (Hidden hidden : hiddenValues) {
      if (!resourceValues.containsKey(hidden.field()) && !scopeValues.containsKey(hidden.field())) {
        input.restoreMessage(hidden.start(), hidden.end() - hidden.start());
        fields.copyAnyValue(hidden.field());
        if (addedTimeNs > 0) {
          byte[] name = ("meta.added." + hidden.name()).getBytes(UTF_8);
          sink.builder().putLong(sink.resolveField(name, 0, name.length), addedTimeNs);
        }
      }
    }
    input.restoreMessage(start, length);
  }

  private void readInnerAttributes(int depth, int tag) {
    hiddenValues.removeIf(hidden -> hidden.depth() >= depth);
    input.forEachMessage(tag, () -> readAttribute(depth, (_, _) -> {}));
  }

  private Map<Integer, Value> readHeader(int depth, int headerTag, int attributesTag) {
    hiddenValues.removeIf(hidden -> hidden.depth() >= depth);
    Map<Integer, Value> values = new HashMap<>();
    input.forEachMessage(
        headerTag,
        () ->
            input.forEachMessage(
                attributesTag,
                () -> readAttribute(depth, (value, field) -> values.put(field, value))));
    return values;
  }

  private Value readValue(int depth) {
    int start = input.position();
    int outerLimit = input.enterMessage();
    int tag = fields.nestedValues().seekMember();
    int memberStart = input.position();
    if (tag != 0) {
      input.skipField(tag);
    }
    ByteBuffer member = ByteBuffer.wrap(input.array, memberStart, input.position() - memberStart);
    input.exitMessage(outerLimit);
    return new Value(depth, start, input.position(), tag, member);
  }

  private void readAttribute(int depth, ObjIntConsumer<Value> receiver) {
    int start = input.position();
    int keyLength = input.seekField(NestedValueWriter.KEY) ? input.readLength() : 0;
    int keyOffset = input.position();
    if (!input.seekFieldFrom(start, NestedValueWriter.VALUE)) {
      return;
    }
    Value value = readValue(depth);
    int field = sink.resolveField(input.array, keyOffset, keyLength);
    receiver.accept(value, field);
    Value outer = scopeValues.getOrDefault(field, resourceValues.get(field));
    if (outer != null
        && !(outer.memberTag() == value.memberTag() && outer.member().equals(value.member()))) {
      String prefix = outer.depth() == RESOURCE ? "resource." : "scope.";
      String name = prefix + new String(input.array, keyOffset, keyLength, UTF_8);
      byte[] bytes = name.getBytes(UTF_8);
      hiddenValues.add(
          new Hidden(
              depth, name, sink.resolveField(bytes, 0, bytes.length), outer.start(), outer.end()));
    }
  }
}
