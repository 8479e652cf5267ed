package dev.baton.jobs.state;

import dev.baton.jobs.rule.Recipient;
import java.util.List;

/**
 * One period in which an alert fires, as it was when that began.
 *
 * @param condition the violated condition in words
 * @param value the value that violated it
 */
public record Incident(
    Source source, String condition, Number value, long startSecond, List<Recipient> recipients) {
  /** Identifies and describes one alert of a rule. */
  public record Source(
      String environment, String dataset, String ruleId, String ruleName, int alertIndex) {}
}
