package dev.baton.controller.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.transport.rpc.RpcMethod;
import dev.baton.writer.simulation.SimulatedCluster;
import dev.baton.writer.simulation.TimeBoundChecker;
import dev.baton.writer.simulation.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The time bounds while links lose packets and the metadata stays available. */
class PacketLossTest {
  private static final long FAULT_MS = 20_000;
  private static final long SECOND_FAULT_MS = 8_000;
  private static final double LOSS_PROBABILITY = 0.3;
  private static final long RETRANSMISSION_TIMEOUT_MS = 200;
  private static final long PACKET_INTERVAL_MS = 5;
  private static final int PROBE_METHOD_COUNT = 6;

  record ProbeReply(List<String> lossyPeers, List<String> silentPeers) {}

  @Test
  void busyZonesKeepTheBoundsWhileTheThirdLosesPackets() {
    LongStream.range(0, 100).mapToObj(Simulation::new).forEach(PacketLossTest::runLossyZone);
  }

  /** About 1 seed in 120 fails, and any change redraws them, so it runs until the first. */
  @Test
  @ExpectedFailure(bug = "history-1", message = "AckWithinFiveSeconds is violated")
  void busyZoneKeepsTheBoundsWhileTheOthersLosePacketsInTurn() {
    for (int seed = 0; seed < 3_000; seed++) {
      runSuccessiveLossyZones(new Simulation(seed));
    }
  }

  @Test
  void writerIsReplacedOnItsOwnReportOfLossToTwoZones() {
    SimulatedCluster cluster = createCluster(new Simulation(0));
    Workload workload = startWorkload(cluster);
    // The simulated transport measures loss only after a stall.
    cluster.network().stallLink("blue", "green", 1);

    reportLoss(cluster, List.of("ingest-1"));
    assertThat(cluster.countAcquisitions("take_over")).as("after loss to one zone").isZero();
    reportLoss(cluster, List.of("ingest-1", "ingest-2"));
    assertThat(IntStream.range(0, cluster.partitionCount()))
        .noneMatch(partition -> isLossy(cluster.getCurrentSegment(partition).writer()));
    workload.finishAndCheck();
  }

  /** A link that delivers no reply for seconds looks like a cut. */
  @Test
  void writerIsReplacedIfOneLinkIsLossyAndTheOtherSilent() {
    Simulation simulation = new Simulation(0);
    SimulatedCluster cluster = createCluster(simulation);
    SaturationSimulationTest.reportSaturation(cluster);
    Workload workload = startWorkload(cluster);
    stallRepeatedly(cluster, "ingest-0", "ingest-1", 8_000);
    simulation.advanceTime(4_000);
    assertThat(cluster.countAcquisitions("take_over")).as("after loss on one link").isZero();

    cluster.network().stallLink("ingest-0", "ingest-2", 4_000);
    simulation.advanceTime(1_800);

    assertThat(IntStream.range(0, cluster.partitionCount()))
        .noneMatch(partition -> isLossy(cluster.getCurrentSegment(partition).writer()));
    workload.finishAndCheck();
  }

  @Test
  void lossOnOneLinkLeavesTimeToReplaceTheThirdZonesWriter() {
    runLossyLink(cluster -> cluster.getNode("ingest-2").process().pause(SECOND_FAULT_MS));
  }

  @Test
  void lossOnOneLinkLeavesTimeToEvacuate() {
    runLossyLink(cluster -> {
      SimulatedLogCluster blue = cluster.getLogCluster("blue");
      blue.setFault(SimulatedLogCluster.Fault.FROZEN);
      cluster
          .simulation()
          .schedule(SECOND_FAULT_MS, () -> blue.setFault(SimulatedLogCluster.Fault.NONE));
    });
  }

  private static void reportLoss(SimulatedCluster cluster, List<String> lossyPeers) {
    for (int index = 0; index < PROBE_METHOD_COUNT; index++) {
      cluster
          .rpc()
          .getRouter("ingest-0")
          .addMethod(
              RpcMethod.ofJson("node.loss-" + index, String.class, ProbeReply.class),
              _ -> CompletableFuture.completedFuture(new ProbeReply(lossyPeers, List.of())));
    }
    cluster.simulation().advanceTime(1_500);
  }

  private static void runLossyZone(Simulation simulation) {
    SimulatedCluster cluster = createCluster(simulation);
    SaturationSimulationTest.reportSaturation(cluster);
    Workload workload = startWorkload(cluster);
    TimeBoundChecker bounds =
        new TimeBoundChecker(cluster, workload, name -> !isLossy(name), () -> "packet loss");
    losePacketsOfZone(cluster, "a", FAULT_MS);
    bounds.finishProbes();
    workload.finishAndCheck();
  }

  private static void runSuccessiveLossyZones(Simulation simulation) {
    SimulatedCluster cluster = createCluster(simulation);
    SaturationSimulationTest.reportSaturation(cluster);
    Workload workload = startWorkload(cluster);
    losePacketsOfZone(cluster, "b", 6_000);
    TimeBoundChecker bounds =
        new TimeBoundChecker(
            cluster,
            workload,
            name -> ConfinedFaults.getZone(name).equals("c"),
            () -> "loss on two zones in turn");
    losePacketsOfZone(cluster, "a", 7_000);
    bounds.finishProbes();
  }

  /** Returns at the end of the loss. */
  private static void losePacketsOfZone(SimulatedCluster cluster, String zone, long durationMs) {
    List<String> hosts = new ArrayList<>(cluster.listNodeNames());
    hosts.addAll(List.of("blue", "green", SimulatedMetadata.HOST, ConfinedFaults.CONTROLLER));
    for (String sender : hosts) {
      for (String receiver : hosts) {
        if (ConfinedFaults.getZone(sender).equals(zone)
            != ConfinedFaults.getZone(receiver).equals(zone)) {
          losePackets(cluster, sender, receiver, cluster.simulation().nowMs() + durationMs);
        }
      }
    }
    cluster.simulation().advanceTime(durationMs);
  }

  private static void runLossyLink(Consumer<SimulatedCluster> secondFault) {
    for (int seed = 0; seed < 10; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedCluster cluster = createCluster(simulation);
      Workload workload = startWorkload(cluster);
      TimeBoundChecker bounds =
          new TimeBoundChecker(cluster, workload, "ingest-1"::equals, () -> "loss on one link");
      stallRepeatedly(cluster, "ingest-0", "ingest-1", 4_000 + SECOND_FAULT_MS);
      simulation.advanceTime(4_000);
      secondFault.accept(cluster);
      simulation.advanceTime(SECOND_FAULT_MS);
      bounds.finishProbes();
      workload.finishAndCheck();
    }
  }

  /** Each stall is one retransmission, so the link by itself keeps the bounds. */
  private static void stallRepeatedly(
      SimulatedCluster cluster, String sender, String receiver, long durationMs) {
    for (long delayMs = 0; delayMs < durationMs; delayMs += 260) {
      cluster
          .simulation()
          .schedule(delayMs, () -> cluster.network().stallLink(sender, receiver, 250));
    }
  }

  private static SimulatedCluster createCluster(Simulation simulation) {
    return new SimulatedCluster(
        simulation, 3, 6, SimulatedCluster.SMALL_LIMITS, ConfinedFaults::getZone);
  }

  private static Workload startWorkload(SimulatedCluster cluster) {
    Workload workload = new Workload(cluster);
    cluster.simulation().advanceTime(1_000);
    TimeBoundSimulationTest.startPlacement(cluster, () -> false);
    cluster.simulation().advanceTime(4_000);
    return workload;
  }

  /** Stalls the link as TCP does, whose timeout doubles with each lost retransmission. */
  private static void losePackets(
      SimulatedCluster cluster, String sender, String receiver, long endMs) {
    Simulation simulation = cluster.simulation();
    long stallMs = 0;
    while (simulation.drawBoolean(LOSS_PROBABILITY)) {
      stallMs = Math.min(2 * stallMs + RETRANSMISSION_TIMEOUT_MS, endMs - simulation.nowMs());
    }
    cluster.network().stallLink(sender, receiver, stallMs);
    if (simulation.nowMs() + stallMs + PACKET_INTERVAL_MS < endMs) {
      simulation.schedule(
          stallMs + PACKET_INTERVAL_MS, () -> losePackets(cluster, sender, receiver, endMs));
    }
  }

  private static boolean isLossy(String host) {
    return ConfinedFaults.getZone(host).equals("a");
  }
}
