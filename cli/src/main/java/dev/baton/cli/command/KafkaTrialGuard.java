package dev.baton.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.ConflictException;
import dev.baton.common.Feature;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * Keeps a preflight of a Kafka cluster from a controller of feature level 2, whose capacity trial
 * can delete unread records. Any controller may receive the request.
 */
final class KafkaTrialGuard {
  private KafkaTrialGuard() {}

  /** {@code readPath} returns the reply to a GET of the admin API. */
  static void requireSafePreflight(Function<String, JsonNode> readPath, String target) {
    JsonNode upgrade = readPath.apply("/admin/upgrade");
    // Level 1 has no trial.
    if (upgrade.path("feature_level").asInt() != Feature.KAFKA_TRIALS.level() - 1
        || !listNames(readPath.apply("/admin/log-clusters"), "engine", "kafka")
            .contains(target.toLowerCase(Locale.ROOT))) {
      return;
    }
    List<String> controllers = listNames(readPath.apply("/admin/nodes"), "role", "controller");
    if (upgrade.path("supported_level").asInt() < Feature.KAFKA_TRIALS.level()
        || upgrade
            .path("blocked_by")
            .valueStream()
            .map(JsonNode::asText)
            .anyMatch(controllers::contains)) {
      throw new ConflictException(
          "a controller runs an earlier release, whose preflight can delete unread records of Kafka cluster \"%s\"; upgrade all controllers first"
              .formatted(target));
    }
  }

  private static List<String> listNames(JsonNode items, String field, String value) {
    return items
        .valueStream()
        .filter(item -> item.path(field).asText().equals(value))
        .map(item -> item.path("name").asText())
        .toList();
  }
}
