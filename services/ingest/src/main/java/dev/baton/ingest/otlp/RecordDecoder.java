package dev.baton.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;

/** Maps the records of one signal to events. */
interface RecordDecoder {
  /**
   * Reads the current message: a span, a log record or a metric.
   *
   * @param sharedBytes the size of its resource and scope
   */
  void decodeRecord(int sharedBytes);

  /** Reads the resource of the following records from the current message, which is its group. */
  default void inspectResource(int resourceTag, int attributesTag) {}

  /** Like {@link #inspectResource}, for their scope. */
  default void inspectScope(int scopeTag, int attributesTag) {}

  /** Returns how many spans, log records or data points the current message has. */
  default int countRecords() {
    return 1;
  }

  /** Returns the UTF-8 bytes of each of {@code names}. */
  static List<byte[]> encodeNames(String... names) {
    return Stream.of(names).map(name -> name.getBytes(UTF_8)).toList();
  }
}
