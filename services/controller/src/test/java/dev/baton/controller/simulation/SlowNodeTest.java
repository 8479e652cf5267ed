package dev.baton.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.registry.Tables;
import dev.baton.writer.simulation.SimulatedCluster;
import dev.baton.writer.simulation.TimeBoundChecker;
import dev.baton.writer.simulation.Workload;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The demotion of a node that is stopped often, but never long enough for a takeover. */
class SlowNodeTest {
  private static final String SLOW_NODE = "ingest-0";
  private static final int PARTITION_COUNT = 12;
  private static final long WARM_UP_MS = 21_000;

  @ParameterizedTest
  @CsvSource({"40, 700", "150, 850", "220, 980"})
  void nodeThatRunsInShortBurstsLosesItsPartitions(long runMs, long periodMs) {
    Simulation.runSeeds(
        10,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(
                  simulation,
                  3,
                  PARTITION_COUNT,
                  SimulatedCluster.SMALL_LIMITS,
                  ConfinedFaults::getZone);
          Workload workload = new Workload(cluster);
          simulation.advanceTime(1_000);
          TimeBoundSimulationTest.startPlacement(cluster, () -> false);
          simulation.advanceTime(WARM_UP_MS + simulation.random().nextLong(1_000));
          TimeBoundChecker bounds =
              new TimeBoundChecker(
                  cluster, workload, name -> !name.equals(SLOW_NODE), () -> "bursts");

          cluster.getNode(SLOW_NODE).process().throttleCpu(runMs, periodMs, 11_000);
          simulation.advanceTime(10_000);

          assertThat(cluster.getTable(Tables.DEMOTIONS).getEntry(SLOW_NODE))
              .as("demotion")
              .isPresent();
          assertThat(IntStream.range(0, PARTITION_COUNT))
              .noneMatch(
                  partition -> cluster.getCurrentSegment(partition).writer().equals(SLOW_NODE));
          bounds.finishProbes();
          workload.finishAndCheck();
        });
  }
}
