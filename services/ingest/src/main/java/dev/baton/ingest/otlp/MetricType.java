package dev.baton.ingest.otlp;

import static dev.baton.ingest.otlp.ProtoReader.BYTES;
import static dev.baton.ingest.otlp.ProtoReader.FIELD;
import static dev.baton.ingest.otlp.ProtoReader.FIXED64;
import static dev.baton.ingest.otlp.ProtoReader.VARINT;

import java.util.List;
import java.util.Map;

/** The layout of the data points of one type of metric. */
record MetricType(
    String name, int attributesTag, int exemplarsTag, int flagsTag, List<Measure> measures) {
  /** How a measure is encoded. */
  enum Encoding {
    /** Absent means 0, as for the next two. */
    COUNT(FIXED64),
    DOUBLE(FIXED64),
    ZIGZAG(VARINT),
    OPTIONAL_DOUBLE(FIXED64),
    OPTIONAL_LONG(FIXED64),
    COUNT_LIST(BYTES),
    DOUBLE_LIST(BYTES),
    BUCKETS(BYTES),
    QUANTILE_LIST(BYTES);

    private final int wireType;

    Encoding(int wireType) {
      this.wireType = wireType;
    }
  }

  /** A value of a data point, stored in the field that is the metric's name plus {@code suffix}. */
  record Measure(int fieldNumber, String suffix, Encoding encoding) {
    int tag() {
      return fieldNumber * FIELD + encoding.wireType;
    }
  }

  private static final int NO_TAG = Integer.MIN_VALUE;
  private static final List<Measure> NUMBER_MEASURES =
      List.of(
          new Measure(4, "", Encoding.OPTIONAL_DOUBLE), new Measure(6, "", Encoding.OPTIONAL_LONG));

  /** By the tag of the Metric's field that holds the data points. */
  static final Map<Integer, MetricType> BY_TAG =
      Map.of(
          5 * FIELD + BYTES,
              new MetricType(
                  "gauge",
                  7 * FIELD + BYTES,
                  5 * FIELD + BYTES,
                  8 * FIELD + VARINT,
                  NUMBER_MEASURES),
          7 * FIELD + BYTES,
              new MetricType(
                  "sum", 7 * FIELD + BYTES, 5 * FIELD + BYTES, 8 * FIELD + VARINT, NUMBER_MEASURES),
          9 * FIELD + BYTES,
              new MetricType(
                  "histogram",
                  9 * FIELD + BYTES,
                  8 * FIELD + BYTES,
                  10 * FIELD + VARINT,
                  List.of(
                      new Measure(4, ".count", Encoding.COUNT),
                          new Measure(5, ".sum", Encoding.OPTIONAL_DOUBLE),
                      new Measure(6, ".bucket_counts", Encoding.COUNT_LIST),
                          new Measure(7, ".explicit_bounds", Encoding.DOUBLE_LIST),
                      new Measure(11, ".min", Encoding.OPTIONAL_DOUBLE),
                          new Measure(12, ".max", Encoding.OPTIONAL_DOUBLE))),
          10 * FIELD + BYTES,
              new MetricType(
                  "exponential_histogram",
                  1 * FIELD + BYTES,
                  11 * FIELD + BYTES,
                  10 * FIELD + VARINT,
                  List.of(
                      new Measure(4, ".count", Encoding.COUNT),
                      new Measure(5, ".sum", Encoding.OPTIONAL_DOUBLE),
                      new Measure(6, ".scale", Encoding.ZIGZAG),
                      new Measure(7, ".zero_count", Encoding.COUNT),
                      new Measure(8, ".positive", Encoding.BUCKETS),
                      new Measure(9, ".negative", Encoding.BUCKETS),
                      new Measure(12, ".min", Encoding.OPTIONAL_DOUBLE),
                      new Measure(13, ".max", Encoding.OPTIONAL_DOUBLE),
                      new Measure(14, ".zero_threshold", Encoding.DOUBLE))),
          11 * FIELD + BYTES,
              new MetricType(
                  "summary",
                  7 * FIELD + BYTES,
                  NO_TAG,
                  8 * FIELD + VARINT,
                  List.of(
                      new Measure(4, ".count", Encoding.COUNT),
                      new Measure(5, ".sum", Encoding.DOUBLE),
                      new Measure(6, ".quantile_values", Encoding.QUANTILE_LIST))));
}
