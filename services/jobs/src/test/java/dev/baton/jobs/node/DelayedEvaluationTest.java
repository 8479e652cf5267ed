package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.TARGET;
import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatRecipients;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.jobs.rule.SloSpec;
import dev.baton.jobs.rule.TriggerSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case has the same notifications with and without an outage of the job nodes. */
class DelayedEvaluationTest extends SingleRuleFixture {
  @ParameterizedTest
  @CsvSource({"false, -120000", "true, -120000", "true, 120000"})
  void wrongWriterClockCausesNoAlert(boolean hasOutage, long clockErrorMs) {
    cluster.logServer.shiftWallClock(clockErrorMs);
    putSteadyTrafficTriggers();
    runDuringOutage(hasOutage, () -> sendTraffic(30));

    assertThat(cluster.received).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-120000, 0", "120000, 0", "0, -120000"})
  void clockThatChangesDuringAnOutageCausesNoAlert(long writerErrorMs, long otherErrorMs) {
    putSteadyTrafficTriggers();
    runDuringOutage(
        true,
        () -> {
          sendTraffic(15);
          cluster.shiftAllWallClocks(otherErrorMs);
          cluster.logServer.shiftWallClock(writerErrorMs - otherErrorMs);
          sendTraffic(15);
        });
    assertThat(cluster.received).isEmpty();
    assertThat(listWarningCodes()).containsExactly("evaluations_skipped");

    simulation.advanceTime(20_000);
    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @Test
  void lastingJumpOfAllClocksCausesNoAlertAndEndsWithRightTimes() {
    putSteadyTrafficTriggers();
    cluster.shiftAllWallClocks(600_000);
    sendTraffic(3_700);
    assertThat(cluster.received).isEmpty();

    long stopSecond = cluster.readWallClockMs() / 1000;
    simulation.advanceTime(20_000);
    assertThat(listNotifications()).containsExactly(FIRING);
    assertThat(cluster.received.getFirst().second()).isBetween(stopSecond, stopSecond + 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterBadEventsCauseNoEarlierBurnAlert(boolean hasOutage) {
    putSlo(1);
    runDuringOutage(
        hasOutage,
        () -> {
          for (int badCount : List.of(18, 10, 10)) {
            cluster.sendEvents(0, badCount, 500);
            simulation.advanceTime(18_000);
          }
        });

    assertThat(listNotifications()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterGoodEventsSuppressNoBurnAlert(boolean hasOutage) {
    putSlo(0);
    runDuringOutage(
        hasOutage,
        () -> {
          cluster.sendEvents(0, 150, 500);
          simulation.advanceTime(36_000);
          cluster.sendEvents(0, 10_000, 200);
        });

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void enabledTriggerDoesNotFireForTheTimeWhenItWasDisabled(boolean hasOutage) {
    String trigger = formatCountTrigger(">", 500, 10);
    editAfterBurst(hasOutage, trigger.replace("false", "true"), trigger);

    assertThat(listNotifications()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void higherThresholdSuppressesNoEarlierAlert(boolean hasOutage) {
    editAfterBurst(hasOutage, formatCountTrigger(">", 500, 10), formatCountTrigger(">", 5_000, 10));

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
    assertThat(cluster.received.getFirst().incident().condition()).contains("> 500 ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherWindowDoesNotJudgeTheTimeBeforeItsEdit(boolean hasOutage) {
    editAfterBurst(hasOutage, formatCountTrigger(">", 5_000, 10), formatCountTrigger(">", 500, 20));

    assertThat(listNotifications()).isEmpty();
  }

  @Test
  void delayedTicksPostponeNoAlertOnALowCount() {
    putTrigger(formatCountTrigger("<", 900, 100));
    sendTraffic(120);
    cluster.appendDelayMs = 8_000;
    sendTraffic(8);
    cluster.appendDelayMs = 0;
    simulation.advanceTime(40_000);

    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "time_range": 10 | "time_range": 20
          "time_range": 10 | "time_range": 10, "breakdowns": ["status"]
          "frequency": 1   | "frequency": 3600
          false            | true
          """)
  void editSkipsNoEvaluationThatWasDueBeforeIt(String previousText, String nextText) {
    String trigger = formatCountTrigger(">", 500, 10);
    editAfterBurst(true, trigger, trigger.replace(previousText, nextText));

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
    cluster.waitUntilActive("rule");
    assertThat(listWarningCodes()).isEmpty();
  }

  @Test
  void previousDefinitionDoesNotJudgeTheTimeAfterTheEdit() {
    putTrigger(formatCountTrigger(">", 500, 10));
    simulation.advanceTime(30_000);
    runDuringOutage(
        true,
        () -> {
          simulation.advanceTime(30_000);
          putTrigger(formatCountTrigger(">", 700, 20));
          simulation.advanceTime(30_000);
          cluster.sendEvents(0, 1_000, 200);
          simulation.advanceTime(60_000);
        });

    assertThat(cluster.received)
        .extracting(sent -> sent.incident().condition())
        .containsOnly("COUNT > 700 over 20 s");
  }

  @Test
  void fifthEditDoesNotJudgeTheTimeBeforeIt() {
    putTrigger(formatCountTrigger(">", 5_000, 10));
    simulation.advanceTime(30_000);
    cluster.getProcess("job-2").crash();
    for (int threshold : List.of(5_001, 5_002, 5_003, 5_004, 500)) {
      cluster.sendEvents(0, 1_000, 200);
      simulation.advanceTime(20_000);
      putTrigger(formatCountTrigger(">", threshold, 10));
    }
    cluster.restartNode("job-2");
    simulation.advanceTime(20_000);
    cluster.waitUntilActive("rule");

    assertThat(listNotifications()).isEmpty();
  }

  @Test
  void editStopsWaitingForAPartitionThatIsNotCounted() {
    putTrigger(formatCountTrigger(">", 500, 10));
    simulation.advanceTime(30_000);
    cluster.getProcess("job-2").crash();
    simulation.advanceTime(30_000);
    putTrigger(formatCountTrigger(">", 500, 20));
    simulation.advanceTime(60_000);
    cluster.restartNode("job-1");
    simulation.advanceTime(10_000);
    assertThat(readStatus().detail().problem()).contains("an edit waits");

    simulation.advanceTime(530_000);
    cluster.waitUntilActive("rule");
    assertThat(listWarningCodes()).containsExactly("evaluations_skipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[\"status\"]"})
  void longOutageSkipsNoEvaluation(String breakdowns) {
    putTrigger(
        TestRules.formatTrigger("\"time_range\": 10, \"breakdowns\": " + breakdowns, ">", 0));
    cluster.waitUntilActive("rule");
    stopNodes();
    sendTraffic(5);
    simulation.advanceTime(3_700_000);
    startNodes();
    simulation.advanceTime(30_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
    assertThat(listWarningCodes()).isEmpty();
  }

  @Test
  void backlogBeyondTheMemoryOfAWindowIsReported() {
    putSteadyTrafficTriggers();
    runDuringOutage(true, () -> sendTraffic(4_000));
    sendTraffic(30);

    assertThat(cluster.received).isEmpty();
    assertThat(listWarningCodes()).containsExactly("evaluations_skipped");
  }

  private void putSteadyTrafficTriggers() {
    putTrigger(formatCountTrigger("<", 30, 10));
    cluster.putRule("high", TriggerSpec.class, formatCountTrigger(">", 170, 10));
    sendTraffic(30);
  }

  private void editAfterBurst(boolean hasOutage, String previous, String next) {
    putTrigger(previous);
    simulation.advanceTime(30_000);
    runDuringOutage(
        hasOutage,
        () -> {
          cluster.sendEvents(0, 1_000, 200);
          simulation.advanceTime(75_000);
          putTrigger(next);
        });
  }

  private void putSlo(int exhaustionMinutes) {
    cluster.putRule(
        "rule",
        SloSpec.class,
        """
        {"name": "slo", "good_filters": [{"column": "status", "op": "<", "value": 500}], "target_per_million": 990000,
         "frequency": 1, "burn_alerts": [{"alert_type": "exhaustion_time", "exhaustion_minutes": %d, "recipients": %s}]}\
        """
            .formatted(exhaustionMinutes, formatRecipients(TARGET)));
    cluster.waitUntilActive("rule");
    cluster.sendEvents(0, 10_000, 200);
    simulation.advanceTime(20_000);
  }

  private void runDuringOutage(boolean hasOutage, Runnable action) {
    if (hasOutage) {
      stopNodes();
    }
    action.run();
    if (hasOutage) {
      startNodes();
    }
    sendTraffic(20);
  }

  /** Only the burst before the disabling fires, whichever edit follows the second one. */
  @ParameterizedTest
  @CsvSource({"false, 2", "false, 3", "true, 2"})
  void timeInWhichATriggerWasDisabledFiresNothing(boolean staysDisabled, int lastRangeSeconds) {
    String trigger = formatCountTrigger(">", 5, 2);
    putTrigger(trigger);
    cluster.waitUntilActive("rule");
    stopNodes();
    sendTraffic(5);
    simulation.advanceTime(10_000);
    putTrigger(trigger.replace("false", "true"));
    sendTraffic(5);
    simulation.advanceTime(20_000);
    putTrigger(formatCountTrigger(">", 5, lastRangeSeconds).replace("false", "" + staysDisabled));
    startNodes();
    simulation.advanceTime(20_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  /** The edit reaches the job state before the evaluation of the second in which it was saved. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "time_range": 60 | "time_range": 10
          "time_range": 60 | "time_range": 60, "breakdowns": ["status"]
          false            | true
          """)
  void editSkipsNoEvaluationThatHasJustBecomeDue(String previousText, String nextText) {
    String trigger =
        formatCountTrigger(">", 500, 60).replace("\"frequency\": 1", "\"frequency\": 60");
    putTrigger(trigger);
    simulation.advanceTime(150_000 - cluster.readWallClockMs() % 60_000);
    cluster.sendEvents(0, 1_000, 200);
    simulation.advanceTime(30_010);
    putTrigger(trigger.replace(previousText, nextText));
    simulation.advanceTime(130_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  @Test
  void everyThresholdOfAnOutageAppliesToItsOwnTime() {
    putTrigger(formatCountTrigger(">", 5, 2));
    cluster.waitUntilActive("rule");
    stopNodes();
    putTrigger(formatCountTrigger(">", 500, 2));
    simulation.advanceTime(5_000);
    sendTraffic(5);
    simulation.advanceTime(20_000);
    putTrigger(formatCountTrigger(">", 5, 2));
    startNodes();
    simulation.advanceTime(20_000);

    assertThat(listNotifications()).as("notifications of the time between the edits").isEmpty();
  }

  /** The last edit keeps the window, or waits for the overdue evaluations. */
  @ParameterizedTest
  @CsvSource({"false, 10", "false, 20", "true, 10"})
  void thresholdBetweenTwoEditsFiresForItsOwnTime(boolean startsDisabled, int lastRangeSeconds) {
    putTrigger(formatCountTrigger(">", 5_000, 10).replace("false", "" + startsDisabled));
    simulation.advanceTime(30_000);
    stopNodes();
    for (int threshold : List.of(500, 2_000, 600)) {
      putTrigger(formatCountTrigger(">", threshold, 10));
      simulation.advanceTime(5_000);
      cluster.sendEvents(0, 1_000, 200);
      simulation.advanceTime(30_000);
    }
    putTrigger(formatCountTrigger(">", 5_000, lastRangeSeconds));
    startNodes();
    simulation.advanceTime(20_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED, FIRING, RESOLVED);
    assertThat(cluster.received)
        .extracting(sent -> sent.incident().condition())
        .containsOnly("COUNT > 500 over 10 s", "COUNT > 600 over 10 s");
    assertThat(listWarningCodes()).isEmpty();
  }

  /** The job nodes have no counts for another query, and the rule keeps only eight conditions. */
  @ParameterizedTest
  @CsvSource({"20, 0", "10, 9"})
  void unknownConditionBetweenTwoEditsFiresNothingAndIsReported(
      int rangeSeconds, int laterEditCount) {
    String trigger = formatCountTrigger(">", 500, 10);
    putTrigger(trigger);
    simulation.advanceTime(30_000);
    stopNodes();
    putTrigger(formatCountTrigger(">", 5_000, rangeSeconds));
    simulation.advanceTime(5_000);
    cluster.sendEvents(0, 1_000, 200);
    simulation.advanceTime(30_000);
    for (int index = 0; index < laterEditCount; index++) {
      putTrigger(formatCountTrigger(">", index, 10));
    }
    putTrigger(trigger);
    startNodes();
    simulation.advanceTime(20_000);
    assertThat(listNotifications()).isEmpty();
    assertThat(listWarningCodes()).containsExactly("evaluations_skipped");

    cluster.sendEvents(0, 1_000, 200);
    simulation.advanceTime(5_000);
    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @ParameterizedTest
  @CsvSource({"900000, 0", "990000, 2"})
  void burnAlertJudgesOnlyTheTimeOfItsOwnTarget(int targetPerMillion, int expectedCount) {
    String slo = TestRules.formatSlo(1).replace("900000", "990000");
    cluster.alignRevisionWithClock();
    cluster.putRule("rule", SloSpec.class, slo);
    cluster.waitUntilActive("rule");
    cluster.sendEvents(0, 10_000, 200);
    simulation.advanceTime(5_000);
    stopNodes();
    cluster.alignRevisionWithClock();
    cluster.putRule(
        "rule", SloSpec.class, TestRules.formatSlo(1, 5).replace("900000", "" + targetPerMillion));
    simulation.advanceTime(5_000);
    cluster.sendEvents(0, 10, 500);
    simulation.advanceTime(90_000);
    cluster.alignRevisionWithClock();
    cluster.putRule("rule", SloSpec.class, slo);
    startNodes();
    simulation.advanceTime(20_000);

    assertThat(listNotifications()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 20", "true, 10"})
  void timeInWhichATriggerWasEnabledFiresWhicheverEditFollows(
      boolean isDisabled, int rangeSeconds) {
    String trigger = formatCountTrigger(">", 500, 10);
    putTrigger(trigger.replace("false", "true"));
    simulation.advanceTime(30_000);
    stopNodes();
    putTrigger(trigger);
    simulation.advanceTime(5_000);
    cluster.sendEvents(0, 1_000, 200);
    simulation.advanceTime(30_000);
    putTrigger(formatCountTrigger(">", 500, rangeSeconds).replace("false", "" + isDisabled));
    startNodes();
    simulation.advanceTime(20_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }
}
