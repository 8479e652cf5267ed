package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.formatTrigger;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.state.Incident;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers on a low value, when events stop. */
class SilenceTest extends SingleRuleFixture {
  @Test
  void groupsAboveTheFiringLimitFireWhenOthersResolve() {
    putGroupedTrigger(10);
    sendTraffic(20, createGroups(120));
    simulation.advanceTime(45_000);
    startNodes();
    sendTraffic(20, createGroups(100));

    assertThat(listFiringKeys()).hasSize(20).contains("[219]");
  }

  @Test
  void groupFiresAfterItsWindowIsShortened() {
    putGroupedTrigger(20);
    sendTraffic(30, createGroups(2));
    sendTraffic(14, createGroups(1));
    putGroupedTrigger(8);
    sendTraffic(20, createGroups(1));

    assertThat(listFiringKeys()).containsExactly("[101]");
  }

  @Test
  void groupThatStopsDuringAnOutageFiresUntilTheTriggerIsDisabled() {
    putGroupedTrigger(10);
    sendTraffic(20, createGroups(2));
    stopNodes();
    sendTraffic(100, createGroups(1));
    startNodes();
    sendTraffic(20, createGroups(1));
    assertThat(listFiringKeys()).containsExactly("[101]");

    putTrigger(formatGroupedTrigger(10).replace("false", "true"));
    sendTraffic(5, createGroups(1));
    putGroupedTrigger(10);
    sendTraffic(20, createGroups(1));
    assertThat(listFiringKeys()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{'op': 'SUM', 'column': 'status'}]",
        "[{'op': 'SUM', 'column': 'status', 'name': 'a'}], 'formulas': [{'name': 'f', 'expression': '$a / 2'}]",
        "[{'op': 'SUM', 'column': 'status', 'name': 'a'}, {'op': 'COUNT', 'name': 'b'}], 'formulas': [{'name': 'f', 'expression': '$a + $b'}]"
      })
  void lowSumKeepsFiringWithoutEvents(String calculations) {
    putLowSumTrigger(calculations);
    simulation.advanceTime(30_000);

    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "['duration_ms']"})
  void otherEventsDoNotResolveALowSum(String breakdowns) {
    putLowSumTrigger(
        "[{'op': 'SUM', 'column': 'status', 'filters': [{'column': 'status', 'op': '=', 'value': 100}]}], 'breakdowns': "
            + breakdowns);
    sendTraffic(30);

    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @Test
  void onlyAGroupThatHasHadASumFiresWithoutOne() {
    putTrigger(
        formatTrigger(
            """
            "time_range": 8, "breakdowns": ["status"],
            "calculations": [{"op": "SUM", "column": "duration_ms", "filters": [{"column": "duration_ms", "op": ">", "value": 50}]}]\
            """,
            "<",
            1));
    Request neverSummed = new Request("api", 101, 1, 1);
    sendTraffic(20, List.of(new Request("api", 100, 99, 1), neverSummed));
    sendTraffic(20, List.of(new Request("api", 100, 1, 1)));
    sendTraffic(20, List.of(new Request("api", 100, 1, 1), neverSummed));

    assertThat(listFiringKeys()).containsExactly("[100]");
    assertThat(listNotifications()).containsExactly(FIRING);
  }

  private void putLowSumTrigger(String calculations) {
    putTrigger(
        formatTrigger(
            ("'time_range': 8, 'calculations': " + calculations).replace('\'', '"'), "<", 5_000));
    sendTraffic(20, createGroups(1));
  }

  private void putGroupedTrigger(int rangeSeconds) {
    putTrigger(formatGroupedTrigger(rangeSeconds));
  }

  private static String formatGroupedTrigger(int rangeSeconds) {
    return formatTrigger("\"breakdowns\": [\"status\"], \"time_range\": " + rangeSeconds, "<", 1);
  }

  private static List<Request> createGroups(int groupCount) {
    return IntStream.range(100, 100 + groupCount).mapToObj(Request::ofStatus).toList();
  }

  private List<String> listFiringKeys() {
    return readStatus().detail().triggeredGroups().stream().map(Incident.Group::key).toList();
  }

  /** {@code $b} stops, while {@code $a} and the group's events continue. */
  @ParameterizedTest
  @CsvSource({
    "$a - $b, >, 700, []",
    "$a - $b, >, 700, [\"status\"]",
    "$b / $a, <, 0.1, []",
    "$b / $a, <, 0.1, [\"status\"]",
    "$b / $count, <, 1, [\"status\"]",
    "$b / 5, <, 3, []",
    "'COALESCE($b / $a, 1)', <, 0.1, []",
    "'COALESCE($b / $a, 1)', <, 0.1, [\"status\"]",
    "'COALESCE($b, 100)', <, 1, [\"status\"]"
  })
  void formulaFiresWhenOneOfItsSumsStops(
      String expression, String operator, double threshold, String breakdowns) {
    String sum =
        "{'op': 'SUM', 'column': 'status', 'name': '%s', 'filters': [{'column': 'duration_ms', 'op': '=', 'value': %d}]}";
    List<String> calculations =
        Stream.of(sum.formatted("a", 1), sum.formatted("b", 2), "{'op': 'COUNT', 'name': 'count'}")
            .filter(
                json -> expression.contains("$" + json.replaceAll(".*'name': '(\\w+)'.*", "$1")))
            .toList();
    putTrigger(
        formatTrigger(
            "'time_range': 8, 'breakdowns': %s, 'calculations': %s, 'formulas': [{'name': 'f', 'expression': '%s'}]"
                .formatted(breakdowns, calculations, expression)
                .replace('\'', '"'),
            operator,
            threshold));
    Request first = new Request("api", 100, 1, 1);
    sendTraffic(20, List.of(first, new Request("api", 100, 2, 1)));
    assertThat(listNotifications()).isEmpty();

    sendTraffic(20, List.of(first));
    assertThat(listNotifications()).containsExactly(FIRING);
  }

  @Test
  void ratioOfTwoSumsRemembersNoGroups() {
    putTrigger(
        formatTrigger(
            """
            "time_range": 1, "breakdowns": ["status"], "formulas": [{"name": "f", "expression": "$a / $b"}],
            "calculations": [{"op": "SUM", "column": "status", "name": "a"}, {"op": "SUM", "column": "status", "name": "b"}]\
            """,
            ">",
            2));
    cluster.waitUntilActive("rule");
    for (int start = 0; start < 6_000; start += 500) {
      sendTraffic(2, IntStream.range(start, start + 500).mapToObj(Request::ofStatus).toList());
    }

    assertThat(readStatus().detail().problem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<", ">"})
  void groupThatNeverHadASumFiresNeitherOnTheDefaultNorOnZero(String operator) {
    putTrigger(
        formatTrigger(
            """
            "time_range": 2, "breakdowns": ["status"], "formulas": [{"name": "f", "expression": "COALESCE($a, 5)"}],
            "calculations": [{"op": "SUM", "column": "absent", "name": "a"}]\
            """,
            operator,
            3));
    sendTraffic(20);
    simulation.advanceTime(10_000);

    assertThat(listNotifications()).isEmpty();
  }
}
