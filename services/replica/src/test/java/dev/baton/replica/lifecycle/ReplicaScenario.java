package dev.baton.replica.lifecycle;

import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.replica.History;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.ShardSnapshot;
import dev.baton.replica.TestCluster;
import dev.baton.replica.TestEvents;
import dev.baton.replica.file.ShardRepair;
import java.util.List;

/**
 * The fixture of scripted scenarios in virtual time. Methods without a partition use partition 0.
 */
abstract class ReplicaScenario {
  static final int ENVIRONMENT = 7;
  static final ReplicaSettings UNLIMITED = new ReplicaSettings(0, 0);

  final Simulation simulation = new Simulation(1);
  final SimulatedProcess writerProcess = new SimulatedProcess(simulation, "log");
  final InMemoryPartitionedLog log = new InMemoryPartitionedLog(writerProcess);
  TestCluster cluster = new TestCluster("first", 1);

  SimulatedQueryNode startNode(String name, ReplicaSettings settings) {
    SimulatedQueryNode node = new SimulatedQueryNode(simulation, cluster, log, name, settings);
    simulation.advanceTime(2_000);
    return node;
  }

  SimulatedQueryNode startPlacedNode(ReplicaSettings settings) {
    placeReplicas("a");
    return startNode("a", settings);
  }

  List<SimulatedQueryNode> startPlacedPair(ReplicaSettings settings) {
    placeReplicas("a", "b");
    return List.of(startNode("a", settings), startNode("b", settings));
  }

  void placeReplicas(String... nodeNames) {
    cluster.placeReplicas(0, List.of(nodeNames));
    simulation.advanceTime(2_500);
  }

  /** Adds five events that only one data file of each replica has. */
  void appendAndTrim() {
    appendBatches(1, 5, 20_000);
    cluster.trimLog(0);
  }

  void appendBatches(int batchCount, int eventCount, long intervalMs) {
    for (int i = 0; i < batchCount; i++) {
      TestEvents.appendEvents(log, 0, ENVIRONMENT, eventCount);
      simulation.advanceTime(intervalMs);
    }
  }

  void restartNode(SimulatedQueryNode node, Runnable whileStopped) {
    node.stopProcess();
    whileStopped.run();
    node.startProcess();
    simulation.advanceTime(20_000);
  }

  static void requestLossAcceptance(SimulatedQueryNode node) {
    node.disk.writeFile(0, ShardRepair.ACCEPT_LOSS_NAME, new byte[0]);
  }

  static List<TestEvents.Event> readEvents(SimulatedQueryNode node) {
    return readEvents(node, 0, ENVIRONMENT);
  }

  static List<TestEvents.Event> readEvents(
      SimulatedQueryNode node, int partition, int environmentId) {
    try (ShardSnapshot snapshot = node.replicas().acquireSnapshot(partition)) {
      return TestEvents.readEvents(snapshot, environmentId);
    }
  }

  static History readHistory(SimulatedQueryNode node, int environmentId) {
    try (ShardSnapshot snapshot = node.replicas().acquireSnapshot(0)) {
      return snapshot.findHistory(environmentId).orElseThrow();
    }
  }

  List<TestEvents.Event> listLoggedEvents() {
    return TestEvents.listLoggedEvents(log, 0, ENVIRONMENT, Long.MAX_VALUE);
  }

  List<TestEvents.Event> listLoggedEventsExcept(long firstSequence, long endSequence) {
    return listLoggedEvents().stream()
        .filter(event -> event.sequence() < firstSequence || event.sequence() >= endSequence)
        .toList();
  }
}
