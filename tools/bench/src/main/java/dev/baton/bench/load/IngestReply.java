package dev.baton.bench.load;

import dev.baton.verify.history.LogPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** An ingest node's answer to one attempt. */
sealed interface IngestReply {
  String POSITION_HEADER = "baton-position";

  record Acked(LogPosition position) implements IngestReply {}

  record Refused(Duration retryAfter) implements IngestReply {}

  /** An answer on which a stock client would drop its data. */
  record Rejected(String description) implements IngestReply {}

  static IngestReply fromSuccess(@Nullable CharSequence positionHeader) {
    return LogPosition.parseHeader(String.valueOf(positionHeader))
        .<IngestReply>map(Acked::new)
        .orElseGet(() -> new Rejected("a success has Baton-Position " + positionHeader));
  }
}
