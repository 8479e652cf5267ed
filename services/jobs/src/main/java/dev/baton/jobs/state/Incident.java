package dev.baton.jobs.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.common.Json;
import dev.baton.jobs.rule.GroupKeys;
import dev.baton.jobs.rule.Recipient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One period in which an alert fires, as it was when that began.
 *
 * @param condition the violated condition in words
 * @param value the value that violated it
 */
public record Incident(
    Source source, String condition, Number value, long startSecond, List<Recipient> recipients) {
  /** Identifies and describes one alert of a rule, or one group of it. */
  public record Source(
      String environment,
      String dataset,
      String ruleId,
      String ruleName,
      int alertIndex,
      @Nullable Group group) {
    String formatId() {
      return ruleId
          + "-"
          + alertIndex
          + (group == null ? "" : "-" + GroupKeys.computeDigest(group.breakdowns() + group.key()));
    }

    String getGroupKey() {
      return group == null ? GroupKeys.UNGROUPED : group.key();
    }
  }

  /** One group of a trigger with breakdowns; see {@link GroupKeys}. */
  public record Group(List<String> breakdowns, String key) {
    /** Returns the value of each breakdown. */
    public ObjectNode toJson() {
      JsonNode values = Json.parse(key.getBytes(UTF_8), JsonNode.class);
      ObjectNode object = Json.MAPPER.createObjectNode();
      for (int index = 0; index < breakdowns.size(); index++) {
        object.set(breakdowns.get(index), values.get(index));
      }
      return object;
    }
  }
}
