package dev.baton.ingest.otlp;

import static dev.baton.ingest.otlp.ProtoReader.BYTES;
import static dev.baton.ingest.otlp.ProtoReader.FIELD;
import static dev.baton.ingest.otlp.ProtoReader.FIXED64;
import static dev.baton.ingest.otlp.ProtoReader.VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import dev.baton.block.BlockBuilder;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.InvalidEventException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Maps each data point of a metric to one event. */
final class MetricDecoder implements RecordDecoder {
  private static final int NAME = 1 * FIELD + BYTES;
  private static final int DESCRIPTION = 2 * FIELD + BYTES;
  private static final int UNIT = 3 * FIELD + BYTES;
  private static final int METADATA = 12 * FIELD + BYTES;
  private static final long READ_FIELD_MASK =
      ProtoReader.createFieldMask(
          IntStream.concat(
                  IntStream.of(NAME, DESCRIPTION, UNIT, METADATA),
                  MetricType.BY_TAG.keySet().stream().mapToInt(tag -> tag))
              .toArray());

  private static final int DATA_POINTS = 1 * FIELD + BYTES;
  private static final int TEMPORALITY = 2 * FIELD + VARINT;
  private static final int IS_MONOTONIC = 3 * FIELD + VARINT;

  private static final int DELTA_TEMPORALITY = 1;
  private static final int POINT_RETIRED_LABELS = 1 * FIELD + BYTES;
  private static final int POINT_START_TIME = 2 * FIELD + FIXED64;
  private static final int POINT_TIME = 3 * FIELD + FIXED64;

  /** The flag of a data point that marks a gap in its series, and whose measures are undefined. */
  private static final int NO_RECORDED_VALUE = 1;

  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int MAX_NAME_BYTES = 4_096;

  /** Exceeds any export interval, so the first point after a change of identity marks it. */
  private static final long CHANGE_MARK_NS = 86_400 * NANOS_PER_SECOND;

  /** Tells queries that a point which starts at its own time may be an SDK's first export. */
  private static final byte[] SDK_EXPORTER = "meta.sdk_exporter".getBytes(UTF_8);

  private static final List<byte[]> TEMPORALITIES =
      RecordDecoder.encodeNames("delta", "cumulative");

  private final ProtoReader input;
  private final FieldWriter fields;
  private final EventSink sink;
  private final BlockBuilder builder;
  private final MetricJsonWriter lists;
  private final HiddenAttributes hiddenAttributes;
  private final boolean isSignalCertain;

  /** Whether the current resource belongs to only one process. */
  private boolean hasInstanceId;

  // Of the current metric.
  private String name = "";
  private int metricBytes;
  private boolean isDelta;
  private boolean isRunningTotal;

  MetricDecoder(ProtoReader input, FieldWriter fields, EventSink sink, boolean isSignalCertain) {
    this.isSignalCertain = isSignalCertain;
    this.input = input;
    this.fields = fields;
    this.sink = sink;
    this.builder = sink.builder();
    this.hiddenAttributes = new HiddenAttributes(input, sink, fields);
    this.lists = new MetricJsonWriter(input, fields.nestedValues());
  }

  @Override
  public void inspectResource(int resourceTag, int attributesTag) {
    int start = input.position();
    hiddenAttributes.enterResource(resourceTag, attributesTag);
    if (sink.identity().isDecided()) {
      return;
    }
    input.rewindTo(start);
    Set<String> keys = new HashSet<>();
    input.forEachMessage(
        resourceTag, () -> input.forEachMessage(attributesTag, () -> keys.add(readKey())));
    hasInstanceId =
        keys.contains("service.instance.id")
            || (keys.contains("process.pid")
                && (keys.contains("host.name") || keys.contains("container.id")));
  }

  @Override
  public void inspectScope(int scopeTag, int attributesTag) {
    hiddenAttributes.enterScope(scopeTag, attributesTag);
  }

  /** Returns an empty string for an attribute with an empty value. */
  private String readKey() {
    int start = input.position();
    if (!input.seekField(NestedValueWriter.VALUE)) {
      return "";
    }
    int outerLimit = input.enterMessage();
    int tag = fields.nestedValues().seekMember();
    boolean isEmpty =
        tag == 0 || (tag == NestedValueWriter.STRING_VALUE && input.readLength() == 0);
    input.exitMessage(outerLimit);
    int length =
        !isEmpty && input.seekFieldFrom(start, NestedValueWriter.KEY) ? input.readLength() : 0;
    return new String(input.array, input.position(), length, UTF_8);
  }

  @Override
  public void decodeRecord(int sharedBytes) {
    int start = input.position();
    fields.runInScope(() -> {
      if (!fields.decodeOrReject(this::copyHeader, this::countRecords)) {
        return;
      }
      input.rewindTo(start);
      while (input.hasRemaining()) {
        int tag = input.readTag();
        MetricType type = MetricType.BY_TAG.get(tag);
        if (type == null) {
          input.skipField(tag);
        } else {
          decodePoints(type, sharedBytes + metricBytes);
        }
      }
    });
  }

  private void copyHeader() {
    int start = input.position();
    copyMetricFields();
    input.rewindTo(start);
    fields.copyAttributes(METADATA);
    input.rewindTo(start);
    hiddenAttributes.enterMetric(METADATA);
    input.rewindTo(start);
    name = readName();
    if (name.isEmpty() && input.position() > start && !isSignalCertain) {
      throw new InvalidEventException(
          "a metric has no name; the record may belong to another signal");
    }
  }

  /** Counts a metric of an unknown type as one data point. */
  @Override
  public int countRecords() {
    int start = input.position();
    int count = 0;
    for (int tag : MetricType.BY_TAG.keySet()) {
      input.rewindTo(start);
      count += input.countMessages(tag, DATA_POINTS);
    }
    return Math.max(1, count);
  }

  /** Also measures the metric without its data points. */
  private void copyMetricFields() {
    metricBytes = 0;
    boolean hasKnownType = false;
    boolean hasUnknownField = false;
    while (input.hasRemaining()) {
      int fieldStart = input.position();
      int tag = input.readTag();
      if (MetricType.BY_TAG.containsKey(tag)) {
        hasKnownType = true;
        skipPoints();
        continue;
      }
      switch (tag) {
        case NAME -> fields.copyString(Field.METRIC_NAME);
        case DESCRIPTION -> fields.copyString(Field.METRIC_DESCRIPTION);
        case UNIT -> fields.copyString(Field.METRIC_UNIT);
        case METADATA -> input.skipField(tag);
        default -> {
          input.skipUnreadField(tag, READ_FIELD_MASK, "metric");
          hasUnknownField = true;
        }
      }
      metricBytes += input.position() - fieldStart;
    }
    if (hasUnknownField && !hasKnownType) {
      throw new InvalidEventException(
          "a metric is not a gauge, sum, histogram, exponential histogram or summary of OTLP 1");
    }
  }

  /** Throws the fault of an unreadable JSON member beside the points. */
  private void skipPoints() {
    int outerLimit = input.enterMessage();
    while (isSignalCertain && input.hasRemaining()) {
      input.skipField(input.readTag());
    }
    input.exitMessage(outerLimit);
  }

  private String readName() {
    int length = input.seekField(NAME) ? input.readLength() : 0;
    if (length > MAX_NAME_BYTES) {
      throw new InvalidEventException(
          "a metric name has %d bytes; the limit is %d".formatted(length, MAX_NAME_BYTES));
    }
    return new String(input.array, input.position(), length, UTF_8);
  }

  private void decodePoints(MetricType type, int sharedBytes) {
    int outerLimit = input.enterMessage();
    int start = input.position();
    fields.putConstant(Field.METRIC_TYPE, type.name().getBytes(UTF_8));
    long temporality = input.seekFieldFrom(start, TEMPORALITY) ? input.readVarint() : 0;
    isDelta = temporality == DELTA_TEMPORALITY;
    if (temporality >= 1 && temporality <= TEMPORALITIES.size()) {
      fields.putConstant(Field.METRIC_TEMPORALITY, TEMPORALITIES.get((int) temporality - 1));
    }
    boolean isMonotonic = input.seekFieldFrom(start, IS_MONOTONIC) && input.readVarint() != 0;
    isRunningTotal =
        !isDelta && !type.name().equals("gauge") && (isMonotonic || !type.name().equals("sum"));
    if (isMonotonic) {
      builder.putBoolean(fields.resolveField(Field.METRIC_MONOTONIC), true);
    }
    int[] measureFields = new int[type.measures().size()];
    for (int i = 0; i < measureFields.length; i++) {
      byte[] fieldName = (name + type.measures().get(i).suffix()).getBytes(UTF_8);
      measureFields[i] = sink.resolveField(fieldName, 0, fieldName.length);
    }
    input.rewindTo(start);
    input.forEachMessage(
        DATA_POINTS,
        () -> fields.decodeOrReject(() -> decodePoint(type, measureFields, sharedBytes), () -> 1));
    input.exitMessage(outerLimit);
  }

  private void decodePoint(MetricType type, int[] measureFields, int sharedBytes) {
    int start = input.position();
    fields.beginEvent();
    if (type.attributesTag() != POINT_RETIRED_LABELS && input.seekField(POINT_RETIRED_LABELS)) {
      throw new InvalidEventException(
          "a data point has labels, which OTLP 1 replaced by attributes");
    }
    long timeNs = input.seekFieldFrom(start, POINT_TIME) ? input.readFixed64() : 0;
    fields.setTime(timeNs);
    long startTimeNs = input.seekFieldFrom(start, POINT_START_TIME) ? input.readFixed64() : 0;
    if (startTimeNs > 0) {
      builder.putLong(fields.resolveField(Field.METRIC_START_TIME), startTimeNs);
    }
    input.rewindTo(start);
    putHiddenValues(type, startTimeNs, timeNs > 0 ? timeNs : sink.arrivalTimeNs());
    if (isRunningTotal
        && startTimeNs > 0
        && startTimeNs == timeNs
        && sink.metricOptions().isFromSdkExporter()) {
      builder.putBoolean(sink.resolveField(SDK_EXPORTER, 0, SDK_EXPORTER.length), true);
    }
    long flags = input.seekFieldFrom(start, type.flagsTag()) ? input.readVarint() : 0;
    if ((flags & NO_RECORDED_VALUE) == 0) {
      if (isSignalCertain
          && input.seekFieldFrom(start, ProtoReader.UNKNOWN_MEMBER)
          && type.measures().stream()
              .noneMatch(measure -> input.seekFieldFrom(start, measure.tag()))) {
        throw new InvalidEventException(
            "a data point has no value, but has a member that is not a field of OTLP");
      }
      for (int i = 0; i < measureFields.length; i++) {
        input.rewindTo(start);
        copyMeasure(type.measures().get(i), measureFields[i]);
      }
    }
    if (input.seekFieldFrom(start, type.exemplarsTag())) {
      input.rewindTo(start);
      fields
          .nestedValues()
          .putJson(
              fields.resolveField(Field.METRIC_EXEMPLARS),
              json -> lists.writeExemplars(json, type.exemplarsTag()));
    }
    input.rewindTo(start);
    fields.reserveMeasures(measureFields);
    fields.copyAttributes(type.attributesTag());
    if (isUniquePoint(startTimeNs, timeNs)) {
      sink.identity().markSelfIdentifying();
    }
    fields.endEvent(sharedBytes + input.position() - start);
  }

  /**
   * On an upgraded cluster, the new fields change the identity of a series. A running total changes
   * it only with its start time, because it would count again. A level, or a total that may have no
   * start time, marks the change.
   */
  private void putHiddenValues(MetricType type, long startTimeNs, long timeNs) {
    long changeNs = sink.metricOptions().hiddenAttributesStartNs();
    if ((isRunningTotal && startTimeNs > 0 ? startTimeNs : timeNs) >= changeNs) {
      boolean hasNewStart = isRunningTotal && startTimeNs > 0 && startTimeNs != timeNs;
      boolean marksChange = !hasNewStart && !isDelta && timeNs - changeNs < CHANGE_MARK_NS;
      hiddenAttributes.putHiddenValues(type.attributesTag(), marksChange ? changeNs : 0);
    }
  }

  /**
   * A process has one value at a time and one delta for an interval, but increments may coincide.
   * Processes with equal resources differ only by a precise clock, or by the time of their start.
   */
  private boolean isUniquePoint(long startTimeNs, long timeNs) {
    if (timeNs <= 0 || (isDelta && (startTimeNs <= 0 || startTimeNs >= timeNs))) {
      return false;
    }
    return hasInstanceId
        || timeNs % NANOS_PER_MILLI != 0
        || (!isDelta && startTimeNs < timeNs && startTimeNs % NANOS_PER_SECOND > 0);
  }

  private void copyMeasure(MetricType.Measure measure, int field) {
    int tag = measure.tag();
    NestedValueWriter nested = fields.nestedValues();
    switch (measure.encoding()) {
      case COUNT -> putUnsigned(field, input.seekField(tag) ? input.readFixed64() : 0);
      case DOUBLE -> builder.putDouble(field, input.seekField(tag) ? input.readDouble() : 0);
      case ZIGZAG ->
          builder.putLong(
              field,
              input.seekField(tag) ? CodedInputStream.decodeZigZag32((int) input.readVarint()) : 0);
      case OPTIONAL_DOUBLE -> {
        if (input.seekField(tag)) {
          builder.putDouble(field, input.readDouble());
        }
      }
      case OPTIONAL_LONG -> {
        if (input.seekField(tag)) {
          builder.putLong(field, input.readFixed64());
        }
      }
      case BUCKETS -> {
        if (input.seekField(tag)) {
          nested.putJson(field, lists::writeBuckets);
        }
      }
      case COUNT_LIST ->
          nested.putJson(field, json -> lists.writeCounts(json, measure.fieldNumber()));
      case DOUBLE_LIST ->
          nested.putJson(field, json -> lists.writeDoubles(json, measure.fieldNumber()));
      case QUANTILE_LIST -> nested.putJson(field, json -> lists.writeQuantiles(json, tag));
    }
  }

  private void putUnsigned(int field, long value) {
    if (value >= 0) {
      builder.putLong(field, value);
    } else {
      fields.nestedValues().putJson(field, json -> MetricJsonWriter.writeUnsigned(json, value));
    }
  }
}
