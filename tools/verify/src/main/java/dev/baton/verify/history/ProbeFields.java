package dev.baton.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import java.util.Comparator;

/**
 * The fields of a probe's event, one of each scalar type. Its ID determines them, so none are kept.
 */
public final class ProbeFields {
  public static final String DATASET = "probe";

  /** A parsed integer is an int or a long, depending on its value. */
  private static final Comparator<JsonNode> BY_JSON_TEXT =
      Comparator.comparing(JsonNode::getNodeType).thenComparing(node -> node.asText());

  private ProbeFields() {}

  public static JsonNode createFields(long eventId) {
    int fingerprint = EventIdentity.computeFingerprint(eventId);
    return Json.MAPPER
        .createObjectNode()
        .put(EventIdentity.ID_FIELD, eventId)
        .put(EventIdentity.FINGERPRINT_FIELD, fingerprint)
        .put("check.text", "é" + Integer.toHexString(fingerprint).repeat(1 + fingerprint % 4))
        .put("check.category", "category-" + fingerprint % 5)
        .put("check.double", fingerprint / 8.0)
        .put("check.boolean", fingerprint % 2 == 0);
  }

  static boolean matchesFields(long eventId, JsonNode data) {
    return createFields(eventId).equals(BY_JSON_TEXT, data);
  }
}
