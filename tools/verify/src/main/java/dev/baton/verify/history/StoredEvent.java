package dev.baton.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;

/**
 * An event as an export or a consumer returned it.
 *
 * @param contentHash covers the dataset, the time and all fields, in any field order
 * @param isIntact whether the fields that the ID determines have the values that were sent
 */
public record StoredEvent(
    LogPosition position,
    long sequence,
    long id,
    long fingerprint,
    int contentHash,
    boolean isIntact) {
  public static StoredEvent fromJson(JsonNode event) {
    JsonNode data = event.required("data");
    long id = data.path(EventIdentity.ID_FIELD).asLong(-1);
    boolean isProbe = event.required("dataset").asText().equals(ProbeFields.DATASET);
    return new StoredEvent(
        LogPosition.fromJson(event),
        event.required("sequence").asLong(),
        id,
        data.path(EventIdentity.FINGERPRINT_FIELD).asLong(-1),
        Objects.hash(event.required("dataset"), event.required("time"), data),
        !isProbe || ProbeFields.matchesFields(id, data));
  }

  @Override
  public String toString() {
    return "event %d of batch %d (position %s, sequence %d, content hash %08x)"
        .formatted(
            EventIdentity.getIndex(id),
            EventIdentity.getBatchId(id),
            position,
            sequence,
            contentHash);
  }
}
