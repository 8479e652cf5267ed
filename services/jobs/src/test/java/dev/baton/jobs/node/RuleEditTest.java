package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.TARGET;
import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatRecipients;
import static dev.baton.jobs.node.TestRules.formatSlo;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.rule.SloSpec;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.jobs.state.RuleStatus.State;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.InMemoryMetadataStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an edit of a rule, or a restore of older metadata, does to its counts and alerts. */
class RuleEditTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);

  @Test
  void burnAlertKeepsItsIncidentAtAnotherIndex() {
    putSlo(formatSlo(1, 60));
    cluster.sendEvents(0, 20, 500);
    sendEventEachSecond(90);
    assertThat(readStatus().triggered()).containsExactly(false, true);
    cluster.received.clear();

    putSlo(formatSlo(60));
    assertThat(readStatus().triggered()).containsExactly(true);
    assertThat(cluster.received).isEmpty();

    putSlo(formatSlo(60, 30));
    assertThat(readStatus().triggered())
        .as("a new alert sees earlier events")
        .containsExactly(true, true);
    assertThat(cluster.received)
        .extracting(sent -> sent.incident().source().alertIndex())
        .as("the first incident still has index 1")
        .containsExactly(2);
  }

  @Test
  void shorterPeriodKeepsRecentCounts() {
    long jumpMs =
        263_520_000 - cluster.logServer.wallClockMs() % 263_520_000 + Duration.ofDays(2).toMillis();
    cluster.skipTime(jumpMs);
    putSlo(formatSlo());
    sendEventEachSecond(5);
    putSlo(formatSlo().replace("366", "1"));
    assertThat(readStatus().eventCount()).as("two days into a bucket of 263,520 s").isEqualTo(5);
  }

  @Test
  void shorterRangeKeepsFiringUntilEventsMustHaveLeftIt() {
    putTrigger(formatCountTrigger(">", 10, 86_400));
    advanceIntoBucket();
    cluster.sendEvents(0, 100, 200);
    simulation.advanceTime(5_000);
    putTrigger(formatCountTrigger(">", 10, 100));
    putTrigger(formatCountTrigger(">", 10, 90));
    simulation.advanceTime(40_000);
    SimulatedJobCluster.NODE_NAMES.forEach(cluster::restartNode);
    simulation.advanceTime(20_000);
    assertThat(cluster.listNotifications("rule")).containsExactly(FIRING);
    simulation.advanceTime(25_000);
    assertThat(cluster.listNotifications("rule")).containsExactly(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @CsvSource({"<, 1, 30", ">, 100000, 120"})
  void shorterRangeDoesNotFireOnSteadyTraffic(String operator, int firstThreshold, int threshold) {
    putTrigger(formatCountTrigger(operator, firstThreshold, 86_400));
    advanceIntoBucket();
    sendEventEachSecond(200);
    cluster.putRule("rule", TriggerSpec.class, formatCountTrigger(operator, threshold, 60));
    sendEventEachSecond(100);
    assertThat(cluster.received).isEmpty();
  }

  @Test
  void disabledTriggerKeepsItsWindow() {
    String trigger = formatCountTrigger(">", 10, 3_600);
    putTrigger(trigger);
    assertThat(readStatus().computeState()).isEqualTo(State.NO_DATA);
    sendEventEachSecond(6);
    assertThat(readStatus().computeState()).isEqualTo(State.OK);
    putTrigger(trigger.replace("false", "true"));
    sendEventEachSecond(6);
    simulation.advanceTime(5_000);
    assertThat(readStatus().computeState()).isEqualTo(State.DISABLED);
    assertThat(cluster.received).isEmpty();
    putTrigger(trigger);
    assertThat(readStatus().computeState()).isEqualTo(State.FIRING);
    putTrigger(trigger.replace("false", "true"));
    assertThat(cluster.listNotifications("rule")).containsExactly(FIRING, RESOLVED);
  }

  @Test
  void notifiesOnlyAddedAndRemovedRecipients() {
    String trigger = formatCountTrigger(">", 0, 3_600);
    putTrigger(
        trigger.replace(formatRecipients(TARGET), formatRecipients("http://old.test", TARGET)));
    sendEventEachSecond(6);
    cluster.received.clear();
    putTrigger(
        trigger.replace(formatRecipients(TARGET), formatRecipients(TARGET, "http://new.test")));
    assertThat(cluster.received)
        .extracting(sent -> sent.recipient().target(), Notification::status)
        .containsExactlyInAnyOrder(
            tuple("http://old.test", RESOLVED), tuple("http://new.test", FIRING));
  }

  @Test
  void renameDoesNotPostponeAlertOnLowCount() {
    String trigger = formatCountTrigger("<", 1, 60);
    putTrigger(trigger);
    simulation.advanceTime(40_000);
    putTrigger(trigger.replace("trigger", "renamed"));
    simulation.advanceTime(15_000);
    assertThat(cluster.listNotifications("rule")).containsExactly(FIRING);
  }

  @Test
  void followsMetadataThatWasRestored() {
    putTrigger(formatCountTrigger(">", 10, 60));
    InMemoryMetadataStore store = cluster.metadata.store();
    RuleGroup backup = store.readEntry(RuleGroup.TABLE, "7-0").join().orElseThrow().value();
    cluster.putRule(8, "lost", TriggerSpec.class, formatCountTrigger(">", 10, 60));
    putTrigger(formatCountTrigger(">", 20, 60));
    sendEventEachSecond(3);
    assertThat(cluster.readStatus("job-1", "lost")).isPresent();

    store.updateEntry(RuleGroup.TABLE, backup.key(), _ -> backup);
    store.commit(
        List.of(
            RuleGroup.TABLE.delete(
                "8-0", store.readEntry(RuleGroup.TABLE, "8-0").join().orElseThrow().version())));
    simulation.advanceTime(10_000);
    assertThat(cluster.readStatus("job-1", "lost")).isEmpty();
    assertThat(readStatus().rule()).isEqualTo(backup.rules().getFirst());
    assertThat(readStatus().eventCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"<, 5", "!=, 5", "contains, 0"})
  void anotherSpellingOfANumberKeepsTheCounts(String operator, long expectedCount) {
    String slo = formatSlo().replace("<", operator);
    putSlo(slo.replace("500", "500.0"));
    sendEventEachSecond(5);
    putSlo(slo);

    assertThat(readStatus().eventCount()).isEqualTo(expectedCount);
  }

  /** Advances to 300 s after the start of a bucket of 720 s. */
  private void advanceIntoBucket() {
    simulation.advanceTime(1_020_000 - cluster.logServer.wallClockMs() % 720_000);
  }

  private void sendEventEachSecond(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      cluster.sendEvents(0, 1, 200);
      simulation.advanceTime(1_000);
    }
  }

  private void putSlo(String json) {
    cluster.putRule("rule", SloSpec.class, json);
    simulation.advanceTime(8_000);
  }

  private void putTrigger(String json) {
    cluster.putRule("rule", TriggerSpec.class, json);
    simulation.advanceTime(8_000);
  }

  private RuleStatus readStatus() {
    return cluster.readStatus("job-1", "rule").orElseThrow();
  }
}
