package dev.baton.controller.simulation;

import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.writer.simulation.SimulatedCluster;
import dev.baton.writer.simulation.TimeBoundChecker;
import dev.baton.writer.simulation.Workload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The time bounds while links lose packets and the metadata stays available. */
class PacketLossTest {
  private static final long FAULT_MS = 20_000;
  private static final double LOSS_PROBABILITY = 0.3;
  private static final long RETRANSMISSION_TIMEOUT_MS = 200;
  private static final long PACKET_INTERVAL_MS = 5;

  @Test
  void busyZonesKeepTheBoundsWhileTheThirdLosesPackets() {
    for (int seed = 0; seed < 100; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedCluster cluster =
          new SimulatedCluster(
              simulation, 3, 6, SimulatedCluster.SMALL_LIMITS, ConfinedFaults::getZone);
      SaturationSimulationTest.reportSaturation(cluster);
      Workload workload = new Workload(cluster);
      simulation.advanceTime(1_000);
      TimeBoundSimulationTest.startPlacement(cluster, () -> false);
      simulation.advanceTime(4_000);
      TimeBoundChecker bounds =
          new TimeBoundChecker(cluster, workload, name -> !isLossy(name), () -> "packet loss");
      List<String> hosts = new ArrayList<>(cluster.listNodeNames());
      hosts.addAll(List.of("blue", "green", SimulatedMetadata.HOST, ConfinedFaults.CONTROLLER));
      for (String sender : hosts) {
        for (String receiver : hosts) {
          if (isLossy(sender) != isLossy(receiver)) {
            losePackets(cluster, sender, receiver, simulation.nowMs() + FAULT_MS);
          }
        }
      }
      simulation.advanceTime(FAULT_MS);
      bounds.finishProbes();
      workload.finishAndCheck();
    }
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
