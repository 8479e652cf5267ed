package dev.baton.ingest.otlp;

import dev.baton.common.InvalidInputException;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.Slice;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Converts OTLP/JSON to protobuf first, so that both encodings share one mapping to events. */
public record OtlpJsonDecoder(Signal signal, String defaultDataset) implements BodyDecoder {
  private static final Map<Signal, MessageSchema> SCHEMAS = new ConcurrentHashMap<>();

  public OtlpJsonDecoder(Signal signal) {
    this(signal, "");
  }

  @Override
  public String getIdentity() {
    return signal.getIdentity();
  }

  @Override
  public void decodeBody(Slice body, EventSink sink) {
    JsonTranscoder transcoder = new JsonTranscoder(body, sink.transcodedBody());
    transcoder.copyRequest(
        SCHEMAS.computeIfAbsent(signal, _ -> MessageSchema.buildSchema(signal.getDescriptor())));
    signal.decodeRequest(sink.transcodedBody().toSlice(), sink, defaultDataset, true);
    // Unknown fields are skipped, but a request for another path must not be acked and dropped.
    if (sink.builder().rowCount() == 0
        && sink.rejections().isEmpty()
        && transcoder.firstUnknownName() != null) {
      throw new InvalidInputException(
          "the request has no records, and \"%s\" is not a field of %s"
              .formatted(transcoder.firstUnknownName(), signal.httpPath()));
    }
  }
}
