package dev.baton.bench.load;

import dev.baton.bench.event.GeneratedBatch;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A batch with its credentials. */
record IngestRequest(GeneratedBatch batch, String ingestKey, @Nullable String idempotencyKey) {
  /** Passes on the headers that HTTP/1.1 and gRPC have in common. */
  void forEachHeader(BiConsumer<String, String> consumer) {
    consumer.accept("content-type", batch.getContentType());
    consumer.accept("x-honeycomb-team", ingestKey);
    if (idempotencyKey != null) {
      consumer.accept("idempotency-key", idempotencyKey);
    }
  }
}
