package dev.baton.jobs.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.jobs.rule.SloSpec;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Notification;
import dev.baton.log.simulation.Simulation;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rules that an earlier release accepted pass through the metadata, the log and a snapshot. */
class StoredRuleTest {
  private static final List<String> JSON_CHARACTERS =
      List.of("\\ud83d", "\\ud83e", "\\ude00", "\\ufffd", "\\uffff", "a");
  private static final List<String> JSON_NUMBERS =
      List.of("-0.0", "1e308", "4.9e-324", "9007199254740993", "9".repeat(300), "500.0");

  @Test
  void noTextOrNumberHaltsAJobNode() {
    Simulation.runSeeds(100, StoredRuleTest::runScenario);
  }

  private static void runScenario(Simulation simulation) {
    SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);
    List<String> texts = Stream.generate(() -> drawText(simulation)).distinct().limit(2).toList();
    String number = simulation.drawElement(JSON_NUMBERS);
    cluster.putRule(
        "trigger",
        TriggerSpec.class,
        """
        {"name": "%1$s", "description": "%2$s", "frequency": 1, "threshold": {"op": "!=", "value": %3$s},
         "recipients": [{"type": "webhook", "target": "http://recipient.test/%1$s"}, {"type": "webhook", "target": "http://recipient.test/%2$s"}],
         "query": {"time_range": 10, "breakdowns": ["%1$s", "%2$s"], "filters": [{"column": "%1$s", "op": "not-in", "value": ["%2$s", %3$s]}],
          "calculations": [{"op": "COUNT", "name": "%1$s"}, {"op": "SUM", "column": "status", "name": "%2$s"}],
          "formulas": [{"name": "%1$s", "expression": "$\\"%1$s\\" + $\\"%2$s\\""}]}}
        """
            .formatted(texts.getFirst(), texts.getLast(), number));
    cluster.putRule(
        "slo",
        SloSpec.class,
        """
        {"name": "%s", "target_per_million": 1, "good_filters": [{"column": "%s", "op": "<", "value": %s}]}
        """
            .formatted(texts.getFirst().repeat(2_000), texts.getLast(), number));
    cluster.waitUntilActive("slo");
    simulation.advanceTime(12_000);
    cluster.sendEvents(0, 1, 200);
    simulation.advanceTime(40_000);
    SimulatedJobCluster.NODE_NAMES.forEach(cluster::restartNode);

    cluster.waitUntilActive("trigger");
    assertThat(cluster.readStatus("job-1", "slo").orElseThrow().eventCount()).isOne();
    assertThat(cluster.listNotifications("trigger")).startsWith(Notification.Status.FIRING);
  }

  private static String drawText(Simulation simulation) {
    return Stream.generate(() -> simulation.drawElement(JSON_CHARACTERS))
        .limit(1 + simulation.random().nextInt(2))
        .collect(Collectors.joining());
  }
}
