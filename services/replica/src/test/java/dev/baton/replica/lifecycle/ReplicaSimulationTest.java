package dev.baton.replica.lifecycle;

import dev.baton.common.CorruptDataException;
import dev.baton.common.FeatureGate;
import dev.baton.log.Checkpoint;
import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.TestCluster;
import dev.baton.replica.TestEvents;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardStorage;
import dev.baton.replica.file.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the production replicas against crashes at every disk write, power losses and I/O errors,
 * while the log is trimmed as far as their published progress allows.
 */
class ReplicaSimulationTest {
  private static final int PARTITION = 0;
  private static final int ENVIRONMENT_COUNT = 3;

  @Test
  void singleReplicaLosesNothingThatItPublished() {
    Simulation.runSeeds(300, simulation -> new Scenario(simulation, 1).runFaults());
  }

  @Test
  void replicasRebuildAndMoveWithoutAHole() {
    Simulation.runSeeds(300, simulation -> new Scenario(simulation, 3).runFaults());
  }

  private static final class Scenario {
    private final Simulation simulation;
    private final TestCluster cluster = new TestCluster("simulated", 1);
    private final InMemoryPartitionedLog log;
    private final List<SimulatedQueryNode> nodes;
    private final Map<String, SimulatedDisk> backups = new HashMap<>();
    private List<SimulatedQueryNode> placed;

    Scenario(Simulation simulation, int nodeCount) {
      this.simulation = simulation;
      log = new InMemoryPartitionedLog(new SimulatedProcess(simulation, "log"));
      nodes =
          IntStream.range(0, nodeCount)
              .mapToObj(i ->
                  new SimulatedQueryNode(
                      simulation, cluster, log, "query-" + i, new ReplicaSettings(0, 0)))
              .toList();
      placeReplicas(nodes.stream().limit(2).toList());
    }

    void runFaults() {
      double diskFaultRate = simulation.drawElement(List.of(0.002, 0.01, 0.03));
      nodes.forEach(node -> node.diskFaultRate = diskFaultRate);
      for (int step = 0; step < 100; step++) {
        for (int batch = simulation.random().nextInt(3); batch > 0; batch--) {
          TestEvents.appendEvents(
              log,
              PARTITION,
              1 + simulation.random().nextInt(ENVIRONMENT_COUNT),
              simulation.random().nextInt(1, 4));
        }
        if (simulation.drawBoolean(0.2)) {
          log.startEpoch(PARTITION);
        }
        simulation.advanceTime(simulation.random().nextLong(3_000));
        cluster.trimLog(PARTITION);
        readCheckedPrefix(simulation.drawElement(nodes));
        if (simulation.drawBoolean(0.15)) {
          injectFault(simulation.drawElement(nodes));
        }
      }
      checkConvergence();
    }

    private void injectFault(SimulatedQueryNode node) {
      switch (simulation.random().nextInt(8)) {
        case 0 -> node.crashProcess();
        case 1 -> backups.put(node.name, node.disk.copyDisk());
        case 2 -> {
          SimulatedDisk disk = node.disk;
          disk.setUsableBytes(0);
          simulation.schedule(
              simulation.random().nextLong(20_000), () -> disk.setUsableBytes(Long.MAX_VALUE));
        }
        default ->
            placed.stream()
                .filter(peer -> peer != node && hasDurableCopy(peer))
                .findFirst()
                .ifPresent(peer -> replaceReplica(node, peer));
      }
    }

    /**
     * Damages the disk of {@code node} or moves a replica to it, while {@code peer} has the events.
     */
    private void replaceReplica(SimulatedQueryNode node, SimulatedQueryNode peer) {
      switch (simulation.random().nextInt(3)) {
        case 0 -> node.disk.corruptFile();
        case 1 -> placeReplicas(List.of(peer, node));
        default -> {
          node.crashProcess();
          node.disk =
              Objects.requireNonNullElse(
                  backups.remove(node.name), new SimulatedDisk(simulation.random()));
        }
      }
    }

    private boolean hasDurableCopy(SimulatedQueryNode node) {
      ShardFiles files =
          new ShardFiles(
              new ShardStorage(node.disk.copyDisk(), "simulated", FeatureGate.ALL_ENABLED),
              PARTITION);
      try {
        files.loadFiles();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return files.findCompleteManifest().isPresent() && readCheckedPrefix(node).isPresent();
    }

    private void placeReplicas(List<SimulatedQueryNode> replicas) {
      placed = replicas;
      cluster.placeReplicas(PARTITION, replicas.stream().map(node -> node.name).toList());
    }

    /** Returns the checkpoint of the node's answer, if it answers, after checking every event. */
    private Optional<Checkpoint> readCheckedPrefix(SimulatedQueryNode node) {
      return node.tryAcquireSnapshot(PARTITION)
          .map(snapshot -> {
            try (snapshot) {
              for (int environmentId = 1; environmentId <= ENVIRONMENT_COUNT; environmentId++) {
                var actual = TestEvents.readEvents(snapshot, environmentId);
                var expected =
                    TestEvents.listLoggedEvents(
                        log, PARTITION, environmentId, snapshot.checkpoint().sequence());
                simulation.checkInvariant(
                    "SnapshotIsExactPrefix",
                    actual.equals(expected),
                    () -> node.name + " has " + actual + " instead of " + expected);
              }
              return snapshot.checkpoint();
            } catch (CorruptDataException e) {
              snapshot.reportCorruption(e);
              return null;
            }
          });
    }

    private void checkConvergence() {
      nodes.forEach(node -> node.diskFaultRate = 0);
      for (int round = 0; round < 3; round++) {
        placed.forEach(this::readCheckedPrefix);
        simulation.advanceTime(Replica.RETURN_TIMEOUT_MS / 3 + 10_000);
      }
      Optional<Checkpoint> end = Optional.of(log.getEnd(PARTITION));
      for (SimulatedQueryNode node : nodes) {
        Optional<Checkpoint> expected = end.filter(_ -> placed.contains(node));
        Optional<Checkpoint> published =
            cluster.findProgress(node.name, PARTITION).map(PartitionProgress::checkpoint);
        simulation.checkInvariant(
            "ReplicaRecoversEveryEvent",
            node.isReady() && readCheckedPrefix(node).equals(expected),
            () -> node.name + " does not answer with " + expected);
        simulation.checkInvariant(
            "ProgressIsPublished",
            published.equals(expected),
            () -> node.name + " published " + published + " instead of " + expected);
        simulation.checkInvariant(
            "UnplacedReplicaIsDeleted",
            placed.contains(node) || node.disk.listPartitions().isEmpty(),
            () -> node.name + " still has files");
      }
    }
  }
}
