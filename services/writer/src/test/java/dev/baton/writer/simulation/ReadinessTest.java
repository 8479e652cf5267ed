package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.simulation.Impairment;
import dev.baton.log.simulation.SimulatedLogCluster.Fault;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's own judgment of its links. Durations are in virtual time. */
class ReadinessTest {
  @Test
  void nodeThatIsCutOffFromTheOtherIngestNodesIsUnreadyWithinTheTargetForAZone() {
    Scenario.runScript(scenario -> {
      scenario.simulation.advanceTime(2_000);
      scenario.network.addImpairment(
          Impairment.ofCut(
              (source, target) -> source.equals("ingest-2") && target.startsWith("ingest"),
              scenario.simulation.nowMs() + 4_000));
      scenario.sendBatch("ingest-2", 100);

      scenario.simulation.advanceTime(2_000);
      assertThat(listUnreadyNodes(scenario)).containsExactly("ingest-2");

      scenario.simulation.advanceTime(10_000);
      assertThat(listUnreadyNodes(scenario)).isEmpty();
    });
  }

  @Test
  void lossOfOneZoneLeavesTheOthersReady() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1", "ingest-2"), 100);
      scenario.getProcess("ingest-0").pause(5_000);

      assertThat(
              scenario.simulation.advanceUntil(
                  10_000,
                  () ->
                      listUnreadyNodes(scenario).stream()
                          .anyMatch(name -> !name.equals("ingest-0"))))
          .isFalse();
    });
  }

  @Test
  void nodeThatLosesPacketsToBothZonesStaysUnreadyUnlessAllLinksDo() {
    Scenario.runScript(scenario -> {
      stallRepeatedly(scenario, "ingest-2", "ingest-0");
      stallRepeatedly(scenario, "ingest-2", "ingest-1");
      scenario.simulation.advanceTime(4_000);
      for (int step = 0; step < 50; step++) {
        assertThat(listUnreadyNodes(scenario)).containsExactly("ingest-2");
        scenario.simulation.advanceTime(100);
      }

      stallRepeatedly(scenario, "ingest-0", "ingest-1");
      scenario.simulation.advanceTime(4_000);
      assertThat(listUnreadyNodes(scenario)).isEmpty();
    });
  }

  @Test
  void restartedNodesAreUnreadyUntilAWriterRuns() {
    Scenario.runScript(scenario -> {
      restartAllWithoutLog(scenario);
      scenario.simulation.advanceTime(5_000);
      assertThat(listProblems(scenario))
          .hasSize(scenario.cluster.ingestNames().size())
          .allMatch(problem -> problem.endsWith("partitions have no writer yet"));

      SimulatedCluster.LOG_CLUSTERS.forEach(name -> scenario.setFault(name, Fault.NONE));
      scenario.appendBatch("ingest-1");
      scenario.simulation.advanceTime(1_000);
      assertThat(listProblems(scenario)).isEmpty();
    });
  }

  @Test
  void partitionWithoutALogClusterDelaysReadinessOnlyForTenSeconds() {
    Scenario.runScript(scenario -> {
      restartAllWithoutLog(scenario);
      scenario.simulation.advanceTime(11_000);

      assertThat(listProblems(scenario)).isEmpty();
      SimulatedCluster.LOG_CLUSTERS.forEach(name -> scenario.setFault(name, Fault.NONE));
    });
  }

  private static void restartAllWithoutLog(Scenario scenario) {
    scenario.cluster.ingestNames().forEach(name -> scenario.getProcess(name).crash());
    SimulatedCluster.LOG_CLUSTERS.forEach(name -> scenario.setFault(name, Fault.DEAD));
    scenario.cluster.ingestNames().forEach(scenario.workload::restartNode);
  }

  private static List<String> listProblems(Scenario scenario) {
    return scenario.cluster.ingestNames().stream()
        .flatMap(name -> scenario.cluster.getNode(name).health().getStatus().problems().stream())
        .toList();
  }

  private static void stallRepeatedly(Scenario scenario, String source, String target) {
    for (long delayMs = 0; delayMs < 15_000; delayMs += 260) {
      scenario.simulation.schedule(delayMs, () -> scenario.network.stallLink(source, target, 250));
    }
  }

  private static List<String> listUnreadyNodes(Scenario scenario) {
    return scenario.cluster.ingestNames().stream()
        .filter(name -> scenario.cluster.getNode(name).health().hasFailedLinks())
        .toList();
  }
}
