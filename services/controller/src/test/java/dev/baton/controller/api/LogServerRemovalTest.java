package dev.baton.controller.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.common.UnavailableException;
import dev.baton.controller.FakeCluster;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.log.Checkpoint;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeStatus;
import dev.baton.node.PartitionStatus;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogServerRemovalTest {
  private final FakeCluster cluster = new FakeCluster(1).createPartitions();

  @BeforeEach
  void startServers() {
    for (String zone : List.of("a", "b", "c")) {
      startServer("blue-" + zone, "blue", zone);
      startServer("green-" + zone, "green", zone);
    }
  }

  @Test
  void lastServerOfAZoneNeedsAReplacementFirst() {
    assertThatThrownBy(() -> checkRemoval("blue-a")).hasMessageContaining("fewer than 3 zones");
    startServer("blue-d", "blue", "a");
    assertThatCode(() -> checkRemoval("blue-a")).doesNotThrowAnyException();
  }

  @Test
  void refusesWhileAServerOfAnotherZoneIsDown() {
    startServer("blue-d", "blue", "a");
    cluster.setSilence("blue-b", 10_000);
    assertThatThrownBy(() -> checkRemoval("blue-a")).hasMessageContainingAll("last copy", "blue-b");
  }

  @Test
  void permitsAnyServerOfALogClusterWithoutSegments() {
    assertThatCode(() -> checkRemoval("green-a")).doesNotThrowAnyException();
  }

  @Test
  void refusesIfAPeerHasCrashedSinceItsLastPoll() {
    startServer("blue-d", "blue", "a");
    cluster.setReports(
        "query-2",
        route ->
            new PartitionStatus.Reading(route.partition(), "replica:query-2", Checkpoint.START, 0));
    NodeRemoval removal = createRemoval(Set.of("blue-b", "query-2"));

    for (String name : List.of("blue-a", "query-1")) {
      cluster.setSilence(name, 10_000);
      assertThatThrownBy(() -> removal.removeNode(name)).hasMessageContaining("last copy");
      createRemoval(Set.of()).removeNode(name);
    }
  }

  @Test
  void refusesASecondServerOfASegmentBeforeAnyServerReportsTheFirst() {
    startServer("blue-d", "blue", "a");
    startServer("blue-e", "blue", "b");
    NodeRemoval removal = createRemoval(Set.of());
    cluster.setSilence("blue-a", 10_000);
    removal.removeNode("blue-a");
    cluster.nodes.remove("blue-a");
    cluster.setSilence("blue-b", 10_000);

    assertThatThrownBy(() -> removal.removeNode("blue-b")).hasMessageContaining("last two copies");
  }

  @Test
  void refusesAController() {
    cluster.startNode("controller-2", Role.CONTROLLER, "b");
    cluster.setSilence("controller-2", 10_000);

    assertThatThrownBy(() -> createRemoval(Set.of()).removeNode("controller-2"))
        .hasMessageContaining("is a controller");
  }

  private NodeRemoval createRemoval(Set<String> crashedNames) {
    ClusterAccess access =
        cluster.connectController((name, _) -> {
          if (crashedNames.contains(name)) {
            throw new UnavailableException(name + " does not answer");
          }
          return cluster.nodes.get(name).status();
        });
    return new NodeRemoval(
        access,
        "controller-1",
        cluster::takeSnapshot,
        _ -> Set.of(List.of("blue-a", "blue-b", "blue-c")));
  }

  private void checkRemoval(String name) {
    LogServerRemoval.checkRemoval(cluster.nodes.get(name).info(), cluster.takeSnapshot());
  }

  private void startServer(String name, String logCluster, String zone) {
    NodeInfo info = new NodeInfo(name, Role.LOG, zone, new Endpoint(name, 1), "", logCluster);
    NodeStatus status = new NodeStatus(NodeStatus.Phase.RUNNING, List.of(), List.of());
    cluster.nodes.put(name, new NodeObservation(info, status, 0, 60_000, 0, 0));
  }
}
