package dev.baton.replica.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.replica.TestEvents;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Repairs for which a source or space is scarce. */
class RepairLimitsTest extends ReplicaScenario {
  @Test
  void unplacedReplicaWithoutItsManifestServesItsFiles() throws IOException {
    SimulatedQueryNode former = startPlacedNode(UNLIMITED);
    appendAndTrim();
    former.stopProcess();
    former.disk = former.disk.copyDisk();
    former.disk.openDirectory(0).deleteFile("manifest");
    placeReplicas("b");
    SimulatedQueryNode successor = startNode("b", UNLIMITED);

    former.startProcess();
    simulation.advanceTime(30_000);
    assertThat(readEvents(successor)).isEqualTo(listLoggedEvents());

    simulation.advanceTime(Replica.RETURN_TIMEOUT_MS);
    assertThat(former.disk.listFiles(0)).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "K34", message = "the disk is full")
  void replacesADamagedFileOnAFullDisk() {
    SimulatedQueryNode node = startPlacedPair(UNLIMITED).getFirst();
    appendAndTrim();

    restartNode(
        node,
        () -> {
          flipFirstByte(node);
          node.disk.setUsableBytes(100);
        });

    assertThat(node.listConditions()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "K11", message = "Expected size: 5 but was: 0")
  void acceptedLossKeepsTheIntactBlocksOfTheOnlyCopy() {
    SimulatedQueryNode node = startPlacedNode(UNLIMITED);
    TestEvents.appendEvents(log, 0, ENVIRONMENT - 1, 5);
    appendAndTrim();

    restartNode(
        node,
        () -> {
          flipFirstByte(node);
          requestLossAcceptance(node);
        });

    assertThat(readEvents(node)).hasSize(5);
  }

  private static void flipFirstByte(SimulatedQueryNode node) {
    byte[] bytes = node.disk.readFile(0, "1.data");
    bytes[0] ^= 1;
    node.disk.writeFile(0, "1.data", bytes);
  }
}
