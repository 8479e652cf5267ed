package dev.baton.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.FeatureGate;
import dev.baton.controller.simulation.ConfinedFaults.Scope;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.Headroom;
import dev.baton.writer.simulation.CpuBoundLoad;
import dev.baton.writer.simulation.SimulatedCluster;
import dev.baton.writer.simulation.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that lack of CPU causes no remedy, and that the time bounds hold in spite of it. */
class SaturationSimulationTest {
  private static final int INGEST_NODE_COUNT = 6;
  private static final int PARTITION_COUNT = 24;

  /** The peak is near 0.65, so the last load is about 150% of it. */
  private static final List<Double> LOAD_FACTORS = List.of(0.5, 0.65, 0.8, 1.0);

  private static final long SETTLING_MS = 5_000;
  private static final long MEASURING_MS = 15_000;

  /** Refusals cost some CPU, and a run's ratio has a standard deviation of about 0.012. */
  private static final double MIN_GOODPUT_RATIO = 0.85;

  /** The variation evens out over several runs. Refusals alone cost about 7% of the peak. */
  private static final double MIN_MEAN_OVERLOAD_RATIO = 0.9;

  @Test
  void risingLoadCausesNoRemedyAndNoLossOfGoodput() {
    List<Double> overloadRatios = Collections.synchronizedList(new ArrayList<>());
    Simulation.runSeeds(4, simulation -> overloadRatios.add(runRisingLoad(simulation, true)));

    assertThat(overloadRatios.stream().mapToDouble(Double::doubleValue).average().orElseThrow())
        .as("the mean of %s", overloadRatios)
        .isGreaterThan(MIN_MEAN_OVERLOAD_RATIO);
  }

  @Test
  void nodesThatMeasureNothingMistakeLoadForFaults() {
    assertThatThrownBy(() -> runRisingLoad(new Simulation(0), false))
        .hasMessageContaining("NoRemedyWithoutFault");
  }

  @ParameterizedTest
  @EnumSource
  void boundsHoldWhileEveryNodeIsSaturated(Scope scope) {
    Simulation.runSeeds(
        40,
        simulation ->
            TimeBoundSimulationTest.runScenario(
                simulation,
                scope,
                FeatureGate.SUPPORTED_LEVEL,
                SaturationSimulationTest::reportSaturation));
  }

  /** Repeated, because a restarted node has not measured yet. */
  static void reportSaturation(SimulatedCluster cluster) {
    cluster
        .ingestNames()
        .forEach(name -> cluster.getNode(name).health().setHeadroom(new Headroom(4, 5, 80, 30)));
    cluster.simulation().schedule(250, () -> reportSaturation(cluster));
  }

  /** Returns the goodput at the highest load, as a share of the peak. */
  private static double runRisingLoad(Simulation simulation, boolean isMeasured) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            INGEST_NODE_COUNT,
            PARTITION_COUNT,
            WriterLimits.DEFAULT,
            ConfinedFaults::getZone);
    Workload workload = new Workload(cluster);
    simulation.advanceTime(1_000);
    TimeBoundSimulationTest.startPlacement(cluster, () -> false);
    List<String> demotions = new ArrayList<>();
    cluster.getTable(Tables.DEMOTIONS).addListener(demotions::add);
    CpuBoundLoad load = new CpuBoundLoad(cluster, workload, isMeasured);
    double goodput = 0;
    double peakGoodput = 0;
    List<String> steps = new ArrayList<>();
    for (double loadFactor : LOAD_FACTORS) {
      load.setLoad(loadFactor);
      simulation.advanceTime(SETTLING_MS);
      goodput = load.measureGoodput(MEASURING_MS);
      peakGoodput = Math.max(peakGoodput, goodput);
      long takeoverCount =
          cluster.countAcquisitions("take_over") + cluster.countAcquisitions("evacuate");
      steps.add(
          "load %.2f: goodput %.2f, %d takeovers or evacuations, demotions of %s"
              .formatted(loadFactor, goodput, takeoverCount, demotions));
      simulation.checkInvariant(
          "NoRemedyWithoutFault", takeoverCount == 0 && demotions.isEmpty(), steps::toString);
      simulation.checkInvariant(
          "GoodputNeverFalls", goodput >= MIN_GOODPUT_RATIO * peakGoodput, steps::toString);
    }
    load.setLoad(0);
    simulation.advanceTime(10_000);
    workload.finishAndCheck();
    return goodput / peakGoodput;
  }
}
