package dev.baton.controller.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated request that may have changed the cluster.
 *
 * @param body absent if the request was refused, since it may then hold a secret in any field
 */
record AdminAction(
    String time, String controller, String method, String path, @Nullable String body, int status) {
  private static final int MAX_TEXT_LENGTH = 300;

  static AdminAction of(String controller, String method, String path, byte[] body, int status) {
    return new AdminAction(
        Instant.ofEpochMilli(System.currentTimeMillis()).toString(),
        controller,
        method,
        truncateText(path),
        status < 300 && body.length > 0 ? summarizeBody(body) : null,
        status);
  }

  private static @Nullable String summarizeBody(byte[] body) {
    try {
      JsonNode json = Json.parse(body, JsonNode.class);
      if (json instanceof ObjectNode object && object.has("client_properties")) {
        object.put("client_properties", "***");
      }
      return truncateText(json.toString());
    } catch (InvalidInputException _) {
      // The handler has ignored the body too.
      return null;
    }
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH)) + "...";
  }
}
