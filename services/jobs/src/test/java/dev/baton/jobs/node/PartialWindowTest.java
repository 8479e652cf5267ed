package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatTrigger;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.state.RuleStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window that lacks events, or their exact times, causes no false notification. */
class PartialWindowTest extends SingleRuleFixture {
  private static final String FILTER =
      "\"filters\": [{\"column\": \"status\", \"op\": \"exists\"}]";

  @Test
  void longerWindowKeepsTheAlert() {
    putTrigger(formatCountTrigger(">", 40, 8));
    sendTraffic(20);
    putTrigger(formatCountTrigger(">", 200, 40));
    sendTraffic(60);
    assertThat(listNotifications()).containsExactly(FIRING);

    simulation.advanceTime(30_000);
    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"op\": \"COUNT\"}", "{\"op\": \"P99\", \"column\": \"status\"}"})
  void editedFilterKeepsTheAlertAcrossARestart(String calculation) {
    String query = "\"time_range\": 100, \"calculations\": [" + calculation + "]";
    putTrigger(formatTrigger(query, ">", 100));
    sendTraffic(130);
    putTrigger(formatTrigger(query + ", " + FILTER, ">", 100));
    simulation.advanceTime(45_000);
    startNodes();
    simulation.advanceTime(10_000);
    assertThat(listNotifications()).containsExactly(FIRING);
    assertThat(readStatus().detail().problem()).contains("edit");

    sendTraffic(60);
    assertThat(listNotifications()).containsExactly(FIRING);
    assertThat(readStatus().detail().problem()).isNull();
  }

  @Test
  void higherThresholdResolvesANewTriggerAtOnce() {
    putTrigger(formatCountTrigger(">", 1, 3_600));
    sendTraffic(10);
    putTrigger(formatCountTrigger(">", 1_000, 3_600));
    sendTraffic(10);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @CsvSource({
    "$total / 100, <, 5, 0",
    "500 - $total, >, 0, 0",
    "1000 / $total, >, 2, 0",
    "$total / 100, >, 1, 1"
  })
  void newFormulaFiresOnlyIfMoreEventsCannotChangeThat(
      String expression, String operator, int threshold, int expectedCount) {
    putTrigger(
        formatTrigger(
            """
            "time_range": 100, "calculations": [{"op": "COUNT", "name": "total"}], "formulas": [{"name": "rate", "expression": "%s"}]\
            """
                .formatted(expression),
            operator,
            threshold));
    sendTraffic(30);

    assertThat(listNotifications()).hasSize(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {62, 72, 82})
  void anotherFrequencyMisplacesNoEvents(int editSecond) {
    String trigger = formatCountTrigger("<", 280, 30);
    putTrigger(trigger.replace("\"frequency\": 1", "\"frequency\": 10"));
    sendTraffic(editSecond);
    putTrigger(trigger.replace("\"frequency\": 1", "\"frequency\": 15"));
    sendTraffic(60);

    assertThat(listNotifications()).isEmpty();
  }

  /** The first events have the status 200 and a duration of 10, and the later ones 500 and -10. */
  @ParameterizedTest
  @CsvSource({
    "MAX, status, $a, <, 300, 0",
    "MAX, status, $a, >, 300, 1",
    "MIN, duration_ms, $a, >, 0, 0",
    "MIN, duration_ms, $a, <, 0, 1",
    "AVG, status, $a, <, 300, 0",
    "P50, status, $a, <, 300, 0",
    "SUM, status, $a, >, 10, 1",
    "SUM, status, $a / $total, <, 300, 0",
    "MAX, status, $a * $total, >, 1000, 1",
    "MAX, status, ($total - 50) * ($total - 500), >, 0, 0"
  })
  void newTriggerFiresOnlyIfMoreEventsCannotChangeThat(
      String op,
      String column,
      String expression,
      String operator,
      int threshold,
      int expectedCount) {
    putTrigger(
        formatTrigger(
            """
            "time_range": 100, "formulas": [{"name": "f", "expression": "%s"}],
            "calculations": [{"op": "%s", "column": "%s", "name": "a"}, {"op": "COUNT", "name": "total"}]\
            """
                .formatted(expression, op, column),
            operator,
            threshold));
    sendTraffic(10, List.of(new Request("api", 200, 10, 1)));
    String problem = String.valueOf(readStatus().detail().problem());
    sendTraffic(20, List.of(new Request("api", 500, -10, 1)));

    assertThat(listNotifications()).hasSize(expectedCount);
    assertThat(problem.contains("fires only once the window is whole"))
        .isEqualTo(expectedCount == 0);
  }

  @Test
  void averageIsIncompleteUntilItsWindowIsWhole() {
    putTrigger(
        formatTrigger(
            "\"time_range\": 20, \"calculations\": [{\"op\": \"AVG\", \"column\": \"status\"}]",
            ">",
            300));
    sendTraffic(10);
    assertThat(readStatus().computeState()).isEqualTo(RuleStatus.State.INCOMPLETE);

    sendTraffic(20);
    assertThat(readStatus().computeState()).isEqualTo(RuleStatus.State.OK);
  }

  @ParameterizedTest
  @CsvSource({"1000, 2", "0, 0"})
  void burstBeforeTheFirstScheduledWholeWindowIsEvaluated(int laterDurationMs, int expectedCount) {
    simulation.advanceTime(101_000 - cluster.readWallClockMs() % 100_000);
    String trigger =
        formatTrigger(
                "\"time_range\": 100, \"calculations\": [{\"op\": \"AVG\", \"column\": \"duration_ms\"}]",
                ">",
                600)
            .replace("\"frequency\": 1", "\"frequency\": 100");
    putTrigger(trigger);
    cluster.waitUntilActive("rule");
    sendTraffic(5, List.of(new Request("api", 200, 1_000, 1)));
    simulation.advanceTime(45_000);
    startNodes();
    sendTraffic(5, List.of(new Request("api", 200, laterDurationMs, 1)));
    simulation.advanceTime(80_000);
    putTrigger(trigger.replace("\"trigger\"", "\"renamed\""));
    simulation.advanceTime(200_000);

    assertThat(listNotifications()).hasSize(expectedCount);
  }

  @Test
  void sumWithEarlierNegativeValuesWaitsForItsWholeWindow() {
    cluster.findsNegativeValues = true;
    putTrigger(
        formatTrigger(
            "\"time_range\": 30, \"calculations\": [{\"op\": \"SUM\", \"column\": \"status\"}]",
            ">",
            10));
    sendTraffic(20);
    assertThat(listNotifications()).isEmpty();
    assertThat(readStatus().computeState()).isEqualTo(RuleStatus.State.INCOMPLETE);

    sendTraffic(20);
    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @ParameterizedTest
  @CsvSource({"SUM, $a - $count, false", "AVG, $a, true"})
  void firstWindowOfAFormulaOrALongerRangeIsEvaluated(
      String op, String expression, boolean isEdit) {
    String trigger =
        formatTrigger(
                """
                "time_range": 100, "formulas": [{"name": "f", "expression": "%s"}],
                "calculations": [{"op": "%s", "column": "status", "name": "a"}, {"op": "COUNT", "name": "count"}]\
                """
                    .formatted(expression, op),
                ">",
                100)
            .replace("\"frequency\": 1", "\"frequency\": 100");
    if (isEdit) {
      putTrigger(trigger.replace(": 100,", ": 5,"));
      simulation.advanceTime(20_000);
    }
    simulation.advanceTime(120_000 - cluster.readWallClockMs() % 100_000);
    putTrigger(trigger);
    cluster.waitUntilActive("rule");
    sendTraffic(5);
    simulation.advanceTime(300_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8})
  void firstWindowHasOnlyWholeSeconds(int tenthCount) {
    String trigger =
        formatTrigger(
            """
            "time_range": 5, "calculations": [{"op": "COUNT", "name": "n"}], "formulas": [{"name": "f", "expression": "$n / 10"}]\
            """,
            "<",
            4.85);
    for (int tenth = 0; tenth < 400; tenth++) {
      if (tenth == 50) {
        putTrigger(trigger);
      } else if (tenth == 200 + tenthCount) {
        putTrigger(trigger.replace(": 5,", ": 10,").replace("4.85", "9.85"));
      }
      cluster.sendEvents(0, 1, 200);
      simulation.advanceTime(100);
    }

    assertThat(listNotifications()).isEmpty();
  }
}
