package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import dev.baton.block.BlockBuilder;
import dev.baton.common.InvalidInputException;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.Limits;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/**
 * Copies values from the reader's position into the current event or scope.
 *
 * <p>An attribute is <em>special</em> if it sets the dataset or the sample rate, or is named like a
 * {@link Field}. Those names are resolved first, and handles are consecutive, so one comparison
 * tells that an attribute is ordinary.
 */
final class FieldWriter {
  static final int TRACE_ID_BYTES = 16;
  static final int SPAN_ID_BYTES = 8;

  /** The offset of an ID that is absent. */
  static final int NO_ID = -1;

  private static final String RENAMED_ATTRIBUTE_PREFIX = "attribute.";
  private static final byte[] SAMPLE_RATE = "sampleRate".getBytes(UTF_8);
  private static final byte[] CAPITALIZED_SAMPLE_RATE = "SampleRate".getBytes(UTF_8);
  private static final byte[] SERVICE_NAME = "service.name".getBytes(UTF_8);
  private static final byte[] UNKNOWN_SERVICE = "unknown_service".getBytes(UTF_8);
  private static final byte[] ZERO_ID = new byte[TRACE_ID_BYTES];

  private final ProtoReader input;
  private final EventSink sink;
  private final BlockBuilder builder;
  private final NestedValueWriter nestedValues;
  private final int[] handles = new int[Field.COUNT];
  private final int sampleRateHandle;
  private final int capitalizedSampleRateHandle;

  /** The last handle of a special name. */
  private final int serviceNameHandle;

  /** By handle: the reserved fields that the current event has. */
  private int reservedFieldMask;

  private int sampleRate = 1;
  private int scopeSampleRate;
  private boolean isInResource;

  /** {@code signalFields} are all fields that will be put. */
  FieldWriter(ProtoReader input, EventSink sink, List<Field> signalFields) {
    this.input = input;
    this.sink = sink;
    this.builder = sink.builder();
    this.nestedValues = new NestedValueWriter(input, sink);
    Arrays.fill(handles, -1);
    for (Field field : signalFields) {
      handles[field.index()] = builder.resolveField(field.fieldName.getBytes(UTF_8));
    }
    sampleRateHandle = builder.resolveField(SAMPLE_RATE);
    capitalizedSampleRateHandle = builder.resolveField(CAPITALIZED_SAMPLE_RATE);
    serviceNameHandle = builder.resolveField(SERVICE_NAME);
  }

  NestedValueWriter nestedValues() {
    return nestedValues;
  }

  int sampleRate() {
    return sampleRate;
  }

  void setSampleRate(int sampleRate) {
    this.sampleRate = sampleRate;
  }

  /** Runs {@code content}, whose puts outside an event apply to all of its later events. */
  void runInScope(Runnable content) {
    int outerSampleRate = sampleRate;
    builder.pushScope();
    content.run();
    builder.popScope();
    sampleRate = outerSampleRate;
  }

  void beginEvent() {
    scopeSampleRate = sampleRate;
    sink.beginEvent();
  }

  void endEvent(long sizeBytes) {
    builder.setSampleRate(sampleRate);
    sink.endEvent(sizeBytes);
    sampleRate = scopeSampleRate;
    reservedFieldMask = 0;
  }

  /** Sets the event's time from unsigned nanoseconds. Zero means unknown, and has no effect. */
  void setTime(long timeNs) {
    if (timeNs > 0) {
      sink.setTimeNs(timeNs);
    } else if (timeNs < 0) {
      sink.setTime(
          Instant.ofEpochSecond(
              Long.divideUnsigned(timeNs, 1_000_000_000),
              Long.remainderUnsigned(timeNs, 1_000_000_000)));
    }
  }

  /** Returns the handle of a field that the caller is about to put. */
  int resolveField(Field field) {
    int handle = handles[field.index()];
    if (field.isReserved) {
      reservedFieldMask |= 1 << handle;
    }
    return handle;
  }

  void putConstant(Field field, byte[] text) {
    sink.putString(resolveField(field), text, 0, text.length);
  }

  /** Copies a string, unless it is empty, which protobuf does not tell from absent. */
  void copyString(Field field) {
    int length = input.readLength();
    if (length > 0) {
      sink.putString(resolveField(field), input.array, input.skipBytes(length), length);
    }
  }

  /** Copies an ID as hexadecimal, and returns its offset; {@link #NO_ID} if it is empty or zero. */
  int copyId(Field field, int expectedLength) {
    int length = input.readLength();
    int offset = input.skipBytes(length);
    if (length != expectedLength && length != 0) {
      throw new InvalidInputException(
          "event %d: %s \"%s\" has %d bytes instead of %d"
              .formatted(
                  builder.rowCount(),
                  field.fieldName,
                  HexFormat.of().formatHex(input.array, offset, offset + Math.min(length, 32)),
                  length,
                  expectedLength));
    }
    if (Arrays.equals(input.array, offset, offset + length, ZERO_ID, 0, length)) {
      return NO_ID;
    }
    putId(field, offset, length);
    return offset;
  }

  /** Puts an ID that {@link #copyId} has read. */
  void putId(Field field, int offset, int length) {
    if (offset != NO_ID) {
      builder.putHex(resolveField(field), input.array, offset, length);
    }
  }

  /** Copies the attributes of each Resource in the current message, and sets the dataset. */
  void copyResource(int resourceTag, int attributesTag) {
    builder.setDataset(UNKNOWN_SERVICE, 0, UNKNOWN_SERVICE.length);
    isInResource = true;
    input.forEachMessage(resourceTag, () -> copyAttributes(attributesTag));
    isInResource = false;
  }

  /**
   * Copies each remaining KeyValue with {@code tag} of the current message. An event's own fields
   * must have been put before.
   */
  void copyAttributes(int tag) {
    while (input.seekField(tag)) {
      if (!copyShortAttribute()) {
        copyAttribute(true);
      }
    }
  }

  /**
   * Copies the embedded KeyValue, at any point of an event. Returns false after skipping a special
   * attribute; the caller must then finish the event with {@link #copyAttributes}.
   */
  boolean copyOrdinaryAttribute() {
    return copyShortAttribute() || copyAttribute(false);
  }

  /** Copies an embedded AnyValue. */
  void copyAnyValue(int field) {
    int outerLimit = input.enterMessage();
    int tag = nestedValues.seekMember();
    switch (tag) {
      case NestedValueWriter.STRING_VALUE -> {
        int length = input.readLength();
        sink.putString(field, input.array, input.position(), length);
      }
      case NestedValueWriter.INT_VALUE -> builder.putLong(field, input.readVarint());
      case NestedValueWriter.DOUBLE_VALUE -> builder.putDouble(field, input.readDouble());
      case NestedValueWriter.BOOL_VALUE -> builder.putBoolean(field, input.readVarint() != 0);
      case NestedValueWriter.BYTES_VALUE -> copyAsBase64(field);
      default -> nestedValues.putJson(field, json -> nestedValues.writeMember(json, tag, 0));
    }
    input.exitMessage(outerLimit);
  }

  /**
   * The fast path for an ordinary scalar attribute under 128 bytes, laid out as every encoder does.
   * Returns false, without advancing, for any other.
   *
   * <pre>length KEY keyLength key VALUE valueLength memberTag member</pre>
   */
  private boolean copyShortAttribute() {
    byte[] array = input.array;
    int start = input.position();
    int remainingBytes = input.remainingBytes();
    if (remainingBytes < 3) {
      return false;
    }
    int length = array[start];
    int keyLength = array[start + 2];
    int memberLength = length - keyLength - 5;
    int member = start + keyLength + 6;
    if (length >= remainingBytes
        || keyLength < 0
        || memberLength < 1
        || array[start + 1] != NestedValueWriter.KEY
        || array[member - 3] != NestedValueWriter.VALUE
        || array[member - 2] != memberLength + 1) {
      return false;
    }
    int field = sink.resolveField(array, start + 3, keyLength);
    if (field <= serviceNameHandle || !copyScalar(field, array[member - 1], member, memberLength)) {
      return false;
    }
    input.skipBytes(1 + length);
    return true;
  }

  /** Returns false unless the {@code length} bytes at {@code offset} are exactly one scalar. */
  private boolean copyScalar(int field, int tag, int offset, int length) {
    int firstByte = input.array[offset];
    if (tag == NestedValueWriter.STRING_VALUE && firstByte == length - 1) {
      sink.putString(field, input.array, offset + 1, length - 1);
    } else if (tag == NestedValueWriter.INT_VALUE && input.isShortVarintAt(offset, length)) {
      builder.putLong(field, input.getShortVarint(offset, length));
    } else if (tag == NestedValueWriter.DOUBLE_VALUE && length == Double.BYTES) {
      builder.putDouble(field, Double.longBitsToDouble(input.getFixed64(offset)));
    } else if (tag == NestedValueWriter.BOOL_VALUE && length == 1 && firstByte >= 0) {
      builder.putBoolean(field, firstByte != 0);
    } else {
      return false;
    }
    return true;
  }

  private boolean copyAttribute(boolean acceptsSpecial) {
    int outerLimit = input.enterMessage();
    int start = input.position();
    int keyLength = input.seekField(NestedValueWriter.KEY) ? input.readLength() : 0;
    int keyOffset = input.skipBytes(keyLength);
    boolean hasValue =
        input.seekField(NestedValueWriter.VALUE)
            || input.seekFieldFrom(start, NestedValueWriter.VALUE);
    int field = sink.resolveField(input.array, keyOffset, keyLength);
    if (field <= serviceNameHandle) {
      if (!acceptsSpecial) {
        input.exitMessage(outerLimit);
        return false;
      }
      if ((reservedFieldMask & (1 << field)) != 0) {
        field =
            builder.resolveField(
                (RENAMED_ATTRIBUTE_PREFIX + new String(input.array, keyOffset, keyLength, UTF_8))
                    .getBytes(UTF_8));
      } else if (hasValue) {
        interpretValue(field);
      }
    }
    if (hasValue) {
      copyAnyValue(field);
    } else {
      nestedValues.putJson(field, json -> json.writeNull());
    }
    input.exitMessage(outerLimit);
    return true;
  }

  /** Takes the dataset or the sample rate from an embedded AnyValue, without consuming it. */
  private void interpretValue(int field) {
    int start = input.position();
    int outerLimit = input.enterMessage();
    int tag = nestedValues.seekMember();
    if (field == sampleRateHandle || field == capitalizedSampleRateHandle) {
      sampleRate = Math.clamp(Math.round(readNumber(tag)), 1, Integer.MAX_VALUE);
    } else if (field == serviceNameHandle
        && isInResource
        && tag == NestedValueWriter.STRING_VALUE) {
      int length = input.readLength();
      if (length > 0) {
        sink.countText(length);
        builder.setDataset(input.array, input.position(), length);
      }
    }
    input.exitMessage(outerLimit);
    input.rewindTo(start);
  }

  /** Returns NaN for a member of an AnyValue that is neither a number nor the text of one. */
  private double readNumber(int tag) {
    try {
      return switch (tag) {
        case NestedValueWriter.INT_VALUE -> (double) input.readVarint();
        case NestedValueWriter.DOUBLE_VALUE -> input.readDouble();
        case NestedValueWriter.STRING_VALUE -> {
          int length = input.readLength();
          yield JavaDoubleParser.parseDouble(input.array, input.position(), length);
        }
        default -> Double.NaN;
      };
    } catch (NumberFormatException _) {
      return Double.NaN;
    }
  }

  private void copyAsBase64(int field) {
    int length = input.readLength();
    Limits.checkValueSize(length);
    byte[] text =
        Base64.getEncoder()
            .encode(Arrays.copyOfRange(input.array, input.position(), input.position() + length));
    sink.putString(field, text, 0, text.length);
  }
}
