package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.formatTrigger;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Incident;
import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.log.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers with breakdowns and formulas, in virtual time. */
class GroupedTriggerTest {
  private static final String ERROR_RATE =
      """
      "time_range": 600, "formulas": [{"name": "error_rate", "expression": "$errors / $total"}],
      "calculations": [{"op": "COUNT", "name": "total"},
        {"op": "COUNT", "name": "errors", "filters": [{"column": "status", "op": ">=", "value": 500}]}]\
      """;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);

  @Test
  void eachGroupFiresAndResolvesOnceAcrossRestarts() {
    putTrigger("\"time_range\": 60, \"breakdowns\": [\"status\"]", 3);
    cluster.sendEvents(0, 2, 500);
    cluster.sendEvents(1, 2, 500);
    cluster.sendEvents(1, 3, 200);
    simulation.advanceTime(20_000);
    cluster.sendEvents(0, 4, 404);
    simulation.advanceTime(30_000);
    SimulatedJobCluster.NODE_NAMES.forEach(cluster::restartNode);
    simulation.advanceTime(60_000);
    assertThat(cluster.received)
        .extracting(sent -> sent.incident().source().group().key(), Notification::status)
        .containsExactly(
            tuple("[500]", FIRING),
            tuple("[404]", FIRING),
            tuple("[500]", RESOLVED),
            tuple("[404]", RESOLVED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[\"duration_ms\"]"})
  void ratioIsWeightedAndHasNoValueWithoutEvents(String breakdowns) {
    putTrigger(ERROR_RATE + ", \"breakdowns\": " + breakdowns, 0.1);
    simulation.advanceTime(605_000);
    cluster.sendEvents(0, List.of(new Request("api", 200, 10, 15), Request.ofStatus(500)));
    simulation.advanceTime(5_000);
    assertThat(cluster.received).isEmpty();
    cluster.sendEvents(1, 4, 503);
    simulation.advanceTime(5_000);
    assertThat(cluster.received)
        .extracting(sent -> sent.incident().condition(), sent -> sent.incident().value())
        .containsExactly(tuple("error_rate > 0.1 over 600 s", 0.25));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void groupedRatioAgreesWithEvaluationOfEachEvent(long seed) {
    putTrigger(
        """
        "time_range": 600, "breakdowns": ["duration_ms"],
        "filters": [{"column": "status", "op": "does-not-match", "value": "^3|4$"}],
        "formulas": [{"name": "error_rate", "expression": "$errors / $total"}],
        "calculations": [{"op": "COUNT", "name": "total"},
          {"op": "COUNT", "name": "errors", "filters": [{"column": "status", "op": "matches", "value": "^5"}]}]\
        """,
        0.3);
    simulation.advanceTime(605_000);
    SplittableRandom random = new SplittableRandom(seed);
    List<Request> requests =
        Stream.generate(() ->
                new Request(
                    "api", random.nextInt(200, 600), random.nextInt(40), random.nextInt(1, 9)))
            .limit(600)
            .toList();
    for (int batch = 0; batch < 6; batch++) {
      cluster.sendEvents(batch % 2, requests.subList(100 * batch, 100 * batch + 100));
      simulation.advanceTime(7_000);
    }

    List<String> expectedKeys =
        requests.stream()
            .filter(request -> request.status() / 100 != 3 && request.status() % 10 != 4)
            .collect(groupingBy(request -> "[" + (int) request.durationMs() + "]"))
            .entrySet()
            .stream()
            .filter(
                group -> sumWeights(group.getValue(), 500) / sumWeights(group.getValue(), 0) > 0.3)
            .map(Map.Entry::getKey)
            .toList();
    assertThat(expectedKeys).hasSizeBetween(1, 39);
    assertThat(readDetail().triggeredGroups())
        .extracting(Incident.Group::key)
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  @Test
  void excessGroupsAreReportedAndResolveNoAlert() {
    putTrigger("\"time_range\": 600, \"breakdowns\": [\"status\"]", 1);
    cluster.sendEvents(0, 2, 9_999);
    simulation.advanceTime(5_000);
    List<Request> requests = IntStream.range(1_000, 3_000).mapToObj(Request::ofStatus).toList();
    cluster.sendEvents(0, requests);
    simulation.advanceTime(5_000);
    assertThat(readDetail().problem()).contains("more than 1000 groups", "[2000]");
    assertThat(cluster.received).hasSize(1);

    cluster.sendEvents(1, requests);
    simulation.advanceTime(10_000);
    assertThat(readDetail().problem()).contains("more than 100 groups");
    assertThat(cluster.listNotifications("rule")).hasSize(100).containsOnly(FIRING);

    putTrigger("\"time_range\": 600", 1);
    assertThat(readDetail().triggeredGroups()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"op": "COUNT"}                        | 3
          {"op": "COUNT"}                        | 1
          {"op": "SUM", "column": "duration_ms"} | 30
          """)
  void silentGroupFiresUntilItSendsAgain(String calculation, int threshold) {
    cluster.putRule(
        "rule",
        TriggerSpec.class,
        formatTrigger(
            "\"time_range\": 10, \"breakdowns\": [\"status\"], \"calculations\": ["
                + calculation
                + "]",
            "<",
            threshold));
    cluster.waitUntilActive("rule");
    sendEachSecond(14, 200, 500);
    sendEachSecond(150, 200);
    assertThat(cluster.listNotifications("rule")).containsExactly(FIRING);
    sendEachSecond(8, 200, 500);
    assertThat(cluster.received)
        .extracting(sent -> sent.incident().source().group().key(), Notification::status)
        .containsExactly(tuple("[500]", FIRING), tuple("[500]", RESOLVED));
  }

  private static double sumWeights(List<Request> requests, int minStatus) {
    return requests.stream()
        .filter(request -> request.status() >= minStatus)
        .mapToInt(Request::sampleRate)
        .sum();
  }

  private void sendEachSecond(int secondCount, int... statuses) {
    for (int second = 0; second < secondCount; second++) {
      cluster.sendEvents(0, IntStream.of(statuses).mapToObj(Request::ofStatus).toList());
      simulation.advanceTime(1_000);
    }
  }

  private void putTrigger(String queryFields, Number threshold) {
    cluster.putRule("rule", TriggerSpec.class, formatTrigger(queryFields, ">", threshold));
    cluster.waitUntilActive("rule");
  }

  private RuleStatus.Detail readDetail() {
    return cluster.readStatus("job-1", "rule").orElseThrow().detail();
  }
}
