package dev.baton.controller.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.Json;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks a member for its {@link MemberHistory}. It travels inside a string, in which release 0.1.0
 * sends its name and which it ignores.
 *
 * @param stamp if present, the member stores it as the caller's before it replies
 */
record HistoryRequest(int callerIndex, @Nullable DiskStamp stamp) {
  /** Returns nothing for the request of release 0.1.0. */
  static Optional<HistoryRequest> parseText(String text) {
    return text.startsWith("{")
        ? Optional.of(Json.parse(text.getBytes(UTF_8), HistoryRequest.class))
        : Optional.empty();
  }

  String toText() {
    return new String(Json.toBytes(this), UTF_8);
  }
}
