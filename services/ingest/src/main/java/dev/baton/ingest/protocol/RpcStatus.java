package dev.baton.ingest.protocol;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.protobuf.Duration;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.baton.common.BatonException;
import dev.baton.transport.http.GrpcResponses;
import dev.baton.transport.http.HttpErrors;

/** Encodes {@code google.rpc.Status}, the error body of OTLP. */
final class RpcStatus {
  private static final int CODE = 1;
  private static final int MESSAGE = 2;
  private static final int DETAILS = 3;
  private static final int RETRY_DELAY = 1;

  private RpcStatus() {}

  /** The status has a {@code RetryInfo} detail if {@code retryAfterSeconds} is positive. */
  static byte[] encodeStatus(BatonException error, int retryAfterSeconds) {
    UnknownFieldSet.Builder status =
        UnknownFieldSet.newBuilder()
            .addField(
                CODE,
                Field.newBuilder()
                    .addVarint(GrpcResponses.toGrpcCode(HttpErrors.toStatus(error)))
                    .build())
            .addField(
                MESSAGE, wrapBytes(ByteString.copyFromUtf8(String.valueOf(error.getMessage()))));
    if (retryAfterSeconds > 0) {
      ByteString delay = Duration.newBuilder().setSeconds(retryAfterSeconds).build().toByteString();
      ByteString retryInfo =
          UnknownFieldSet.newBuilder()
              .addField(RETRY_DELAY, wrapBytes(delay))
              .build()
              .toByteString();
      Any detail =
          Any.newBuilder()
              .setTypeUrl("type.googleapis.com/google.rpc.RetryInfo")
              .setValue(retryInfo)
              .build();
      status.addField(DETAILS, wrapBytes(detail.toByteString()));
    }
    return status.build().toByteArray();
  }

  static Field wrapBytes(ByteString value) {
    return Field.newBuilder().addLengthDelimited(value).build();
  }
}
