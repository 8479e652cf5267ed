package dev.baton.verify.probe;

import dev.baton.common.Json;
import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.ProbeFields;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An Events API batch that is safe to resend. A batch with an even ID has an idempotency key; one
 * with an odd ID identifies itself by the sub-millisecond digits of its time.
 */
record ProbeBatch(long id, int eventCount, Instant createdAt) {
  /** The SLO counts events with a lower fingerprint as good; the trigger matches the others. */
  static final int GOOD_FINGERPRINT_LIMIT = 3 << (EventIdentity.FINGERPRINT_BITS - 2);

  Optional<String> getIdempotencyKey() {
    return id % 2 == 0 ? Optional.of("probe-" + id) : Optional.empty();
  }

  static long countGoodEvents(LongStream fingerprints) {
    return fingerprints.filter(fingerprint -> fingerprint < GOOD_FINGERPRINT_LIMIT).count();
  }

  LongStream streamFingerprints() {
    return streamEventIds().map(EventIdentity::computeFingerprint);
  }

  byte[] encodeBody() {
    String time =
        createdAt
            .truncatedTo(ChronoUnit.MILLIS)
            .plusNanos(getIdempotencyKey().isPresent() ? 0 : 1 + id % 999_999)
            .toString();
    return Json.toBytes(
        streamEventIds()
            .mapToObj(eventId -> Map.of("time", time, "data", ProbeFields.createFields(eventId)))
            .toList());
  }

  private LongStream streamEventIds() {
    return IntStream.range(0, eventCount).mapToLong(index -> EventIdentity.composeId(id, index));
  }
}
