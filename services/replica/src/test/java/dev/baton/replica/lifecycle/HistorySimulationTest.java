package dev.baton.replica.lifecycle;

import dev.baton.common.CorruptDataException;
import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.EnvironmentLimits;
import dev.baton.replica.History;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.ShardSnapshot;
import dev.baton.replica.TestCluster;
import dev.baton.replica.TestEvents;
import dev.baton.replica.file.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs eviction, deletions and accepted losses against damage of any file on any node, crashes and
 * moves. Unlike in {@link ReplicaSimulationTest}, every copy of an event may be destroyed.
 */
class HistorySimulationTest {
  private static final int ENVIRONMENT_COUNT = 3;

  @Test
  void answersHaveExactlyTheEventsThatTheirHistoryReports() {
    Simulation.runSeeds(150, simulation -> new Scenario(simulation).runFaults());
  }

  private static final class Scenario {
    private final Simulation simulation;
    private final TestCluster cluster = new TestCluster("simulated", 1);
    private final InMemoryPartitionedLog log;
    private final List<SimulatedQueryNode> nodes;
    private final List<Deletion> deletions = new ArrayList<>();
    private final Map<String, SimulatedDisk> backups = new HashMap<>();
    private List<SimulatedQueryNode> placed;

    Scenario(Simulation simulation) {
      this.simulation = simulation;
      log = new InMemoryPartitionedLog(new SimulatedProcess(simulation, "log"));
      ReplicaSettings settings =
          simulation.drawElement(
              List.of(
                  new ReplicaSettings(0, 0),
                  new ReplicaSettings(0, 12_000),
                  new ReplicaSettings(450_000, 0)));
      nodes =
          Stream.of("a", "b", "c")
              .map(name -> new SimulatedQueryNode(simulation, cluster, log, name, settings))
              .toList();
      placeReplicasExcept(nodes.getLast());
    }

    void runFaults() {
      double diskFaultRate = simulation.drawElement(List.of(0.0, 0.003, 0.01));
      nodes.forEach(node -> node.diskFaultRate = diskFaultRate);
      for (int step = 0; step < 100; step++) {
        TestEvents.appendEvents(log, 0, drawEnvironment(), simulation.random().nextInt(1, 5));
        if (simulation.drawBoolean(0.1)) {
          log.startEpoch(0);
        }
        simulation.advanceTime(simulation.random().nextLong(6_000));
        cluster.trimLog(0);
        nodes.forEach(this::checkAnswers);
        checkErasure(simulation.drawElement(nodes));
        if (simulation.drawBoolean(0.3)) {
          injectFault(simulation.drawElement(nodes));
        } else if (simulation.drawBoolean(0.04)) {
          dropEvents(drawEnvironment());
        }
      }
      checkConvergence();
    }

    private void injectFault(SimulatedQueryNode node) {
      List<String> names =
          node.disk.copyDisk().listFiles(0).stream()
              .filter(name -> name.matches("manifest|.*data"))
              .toList();
      switch (simulation.random().nextInt(7)) {
        case 0 -> node.crashProcess();
        case 1 -> backups.put(node.name, node.disk.copyDisk());
        case 2 -> placeReplicasExcept(node);
        case 3 -> ReplicaScenario.requestLossAcceptance(simulation.drawElement(placed));
        case 4 -> {
          node.crashProcess();
          node.disk =
              Objects.requireNonNullElse(
                  backups.remove(node.name), new SimulatedDisk(simulation.random()));
        }
        default -> {
          if (!names.isEmpty()) {
            node.disk.damageFile(
                0,
                simulation.drawElement(names),
                simulation.drawElement(List.of(SimulatedDisk.Damage.values())));
          }
        }
      }
    }

    private void dropEvents(int environmentId) {
      switch (simulation.random().nextInt(4)) {
        case 0 -> deletions.add(cluster.deleteEvents(environmentId, null, Long.MAX_VALUE));
        case 1 -> cluster.limitEnvironment(environmentId, new EnvironmentLimits(60L, 2_000L));
        default ->
            deletions.add(cluster.deleteEvents(environmentId, "odd", log.getEnd(0).sequence()));
      }
    }

    private void checkAnswers(SimulatedQueryNode node) {
      node.tryAcquireSnapshot(0)
          .ifPresent(snapshot -> {
            try (snapshot) {
              for (int environmentId = 1; environmentId <= ENVIRONMENT_COUNT; environmentId++) {
                var actual = TestEvents.readEvents(snapshot, environmentId);
                var expected = listExpectedEvents(snapshot, environmentId);
                simulation.checkInvariant(
                    "AnswerMatchesItsHistory",
                    actual.equals(expected),
                    () -> node.name + " has " + actual + " instead of " + expected);
              }
            } catch (CorruptDataException e) {
              snapshot.reportCorruption(e);
            }
          });
    }

    private List<TestEvents.Event> listExpectedEvents(ShardSnapshot snapshot, int environmentId) {
      History history = snapshot.findHistory(environmentId).orElseThrow();
      return TestEvents.listLoggedEvents(log, 0, environmentId, snapshot.checkpoint().sequence())
          .stream()
          .filter(event -> event.sequence() >= history.firstSequence())
          .filter(event ->
              history.gaps().stream()
                  .noneMatch(gap ->
                      gap.firstSequence() <= event.sequence()
                          && event.sequence() < gap.endSequence()))
          .filter(event -> !isDeleted(environmentId, event))
          .toList();
    }

    private void checkErasure(SimulatedQueryNode node) {
      for (Deletion deletion : deletions) {
        simulation.checkInvariant(
            "ReportedErasureIsComplete",
            !node.reportsErased(deletion)
                || node.readStoredEvents(deletion.environmentId()).stream()
                    .noneMatch(event -> isCovered(event, deletion)),
            () -> node.name + " still stores events of " + deletion);
      }
    }

    /**
     * Every event that is intact on some node when the faults end must reach both placed replicas.
     */
    private void checkConvergence() {
      nodes.forEach(node -> node.diskFaultRate = 0);
      nodes.forEach(SimulatedQueryNode::crashProcess);
      Map<Integer, List<TestEvents.Event>> intactEvents = new TreeMap<>();
      IntStream.rangeClosed(1, ENVIRONMENT_COUNT)
          .forEach(id ->
              intactEvents.put(
                  id, nodes.stream().flatMap(node -> node.readStoredEvents(id).stream()).toList()));
      placed.forEach(ReplicaScenario::requestLossAcceptance);
      simulation.advanceTime(Replica.RETURN_TIMEOUT_MS + 30_000);

      RecordedDecisions decisions =
          new RecordedDecisions(cluster.connectNode("observer", Path.of("unused")).cluster());
      intactEvents.forEach((id, events) -> {
        var first = ReplicaScenario.readEvents(placed.getFirst(), 0, id);
        var second = ReplicaScenario.readEvents(placed.getLast(), 0, id);
        var lost =
            events.stream()
                .filter(event ->
                    !first.contains(event)
                        && !isDeleted(id, event)
                        && event.sequence() >= decisions.getStarts(0).getStart(id))
                .toList();
        simulation.checkInvariant(
            "ReplicasAgree", first.equals(second), () -> first + " differs from " + second);
        simulation.checkInvariant(
            "IntactEventsSurvive", lost.isEmpty(), () -> "no replica has " + lost);
      });
      for (SimulatedQueryNode node : nodes) {
        checkAnswers(node);
        checkErasure(node);
        boolean mayKeepFiles = !node.listConditions().isEmpty();
        simulation.checkInvariant(
            "ErasureCompletes",
            mayKeepFiles || deletions.stream().allMatch(node::reportsErased),
            () -> node.name + " has " + node.disk.listFiles(0));
      }
    }

    private boolean isDeleted(int environmentId, TestEvents.Event event) {
      return deletions.stream()
          .anyMatch(
              deletion -> deletion.environmentId() == environmentId && isCovered(event, deletion));
    }

    private static boolean isCovered(TestEvents.Event event, Deletion deletion) {
      return event.sequence() < deletion.endSequences().get(0)
          && (deletion.dataset() == null
              || deletion.dataset().equals(TestEvents.getDataset(event.sequence())));
    }

    private void placeReplicasExcept(SimulatedQueryNode unplaced) {
      placed = nodes.stream().filter(node -> node != unplaced).toList();
      cluster.placeReplicas(0, placed.stream().map(node -> node.name).toList());
    }

    private int drawEnvironment() {
      return 1 + simulation.random().nextInt(ENVIRONMENT_COUNT);
    }
  }
}
