package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.log.Checkpoint;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Faults after which a partition or a stopping node waits for other nodes. */
class AwaitedNodesTest {
  private final Scenario scenario =
      new Scenario(
          new Simulation(1), new WriterLimits(1_024, 16_384, 1_500, 600_000, 10_000, 100_000));

  @Test
  @ExpectedFailure(bug = "K30", message = "acks without the writer and the controllers")
  void partitionContinuesAfterItsWriterFailsWithoutAControllerQuorum() {
    assertThat(countAcks(1)).isOne();
    scenario
        .cluster
        .listNodeNames()
        .forEach(name -> scenario.network.cutLink(name, SimulatedMetadata.HOST));
    scenario.getProcess("ingest-0").crash();
    scenario.simulation.advanceTime(30_000);

    assertThat(countAcks(1)).as("acks without the writer and the controllers").isOne();
  }

  @Test
  @ExpectedFailure(bug = "K31", message = "acks without a replica")
  void partitionContinuesWhileItsReplicasStayDown() {
    registerStoppedReplica();

    assertThat(countAcks(200)).as("acks without a replica").isEqualTo(200);
  }

  @Test
  void writerReportsThatItWaitsForAReplica() {
    registerStoppedReplica();
    assertThat(scenario.cluster.getNode("ingest-0").health().listConditions()).isEmpty();

    countAcks(200);

    assertThat(scenario.cluster.getNode("ingest-0").health().listConditions())
        .anyMatch(condition ->
            condition
                .message()
                .startsWith("partition 0 refuses batches until one of its replicas"));
  }

  @Test
  @ExpectedFailure(bug = "logfix-2", message = "the stop of the whole deployment")
  void wholeDeploymentStopsWhileACopyIsDue() {
    registerStoppedReplica();
    assertThat(countAcks(1)).isOne();
    scenario.setFault("blue", SimulatedLogCluster.Fault.DEAD);
    scenario.waitUntilOn("green");
    scenario.setFault("green", SimulatedLogCluster.Fault.DEAD);

    CompletableFuture<Void> stop = scenario.cluster.stopNode("ingest-0");
    scenario.simulation.advanceTime(60_000);

    assertThat(stop).as("the stop of the whole deployment").isCompleted();
  }

  private void registerStoppedReplica() {
    ConsumerProgress stopped =
        new ConsumerProgress(
            ConsumerProgress.Kind.REPLICA,
            "stopped",
            Map.of(Scenario.PARTITION, new PartitionProgress(Checkpoint.START, List.of())));
    scenario.cluster.putEntry(Tables.CONSUMERS, stopped.key(), stopped);
    scenario.stopCommits();
    scenario.simulation.advanceTime(5_000);
  }

  /** Sends up to {@code batchCount} batches, and stops at the first without an ack. */
  private int countAcks(int batchCount) {
    int ackCount = 0;
    while (ackCount < batchCount
        && scenario.simulation.advanceUntil(5_000, scenario.sendBatch("ingest-1", 800)::isAcked)) {
      ackCount++;
    }
    return ackCount;
  }
}
