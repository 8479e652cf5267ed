package dev.baton.ingest.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.ingest.decode.Rejections;
import dev.baton.ingest.otlp.Signal;
import java.util.Map;

/** Encodes the OTLP response that reports rejected records. */
final class PartialSuccess {
  private static final int PARTIAL_SUCCESS = 1;
  private static final int REJECTED_COUNT = 1;
  private static final int ERROR_MESSAGE = 2;

  private PartialSuccess() {}

  static byte[] encodeProtobuf(Rejections rejections) {
    UnknownFieldSet report =
        UnknownFieldSet.newBuilder()
            .addField(
                REJECTED_COUNT,
                UnknownFieldSet.Field.newBuilder().addVarint(rejections.recordCount()).build())
            .addField(
                ERROR_MESSAGE,
                RpcStatus.wrapBytes(ByteString.copyFromUtf8(describeCause(rejections))))
            .build();
    return UnknownFieldSet.newBuilder()
        .addField(PARTIAL_SUCCESS, RpcStatus.wrapBytes(report.toByteString()))
        .build()
        .toByteArray();
  }

  static Map<String, Object> createJson(Signal signal, Rejections rejections) {
    String countName =
        switch (signal) {
          case TRACES -> "rejectedSpans";
          case LOGS -> "rejectedLogRecords";
          case METRICS -> "rejectedDataPoints";
        };
    // Protobuf's JSON mapping writes 64-bit integers as strings.
    return Map.of(
        "partialSuccess",
        Map.of(
            countName,
            Integer.toString(rejections.recordCount()),
            "errorMessage",
            describeCause(rejections)));
  }

  private static String describeCause(Rejections rejections) {
    return "invalid events were not stored; the first cause: "
        + rejections.getFirstCause().getMessage();
  }
}
