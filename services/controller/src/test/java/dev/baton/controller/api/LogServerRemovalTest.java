package dev.baton.controller.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.controller.FakeCluster;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.node.NodeStatus;
import java.util.List;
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

  private void checkRemoval(String name) {
    LogServerRemoval.checkRemoval(cluster.nodes.get(name).info(), cluster.takeSnapshot());
  }

  private void startServer(String name, String logCluster, String zone) {
    NodeInfo info = new NodeInfo(name, Role.LOG, zone, new Endpoint(name, 1), "", logCluster);
    NodeStatus status = new NodeStatus(NodeStatus.Phase.RUNNING, List.of(), List.of());
    cluster.nodes.put(name, new NodeObservation(info, status, 0, 60_000, 0, 0));
  }
}
