package dev.baton.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.Role;
import dev.baton.node.Headroom;
import dev.baton.node.NodeLoad;
import dev.baton.node.NodeStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DemotionManagerTest {
  @Test
  void fullLinksOfIngestNodesExplainTheLatencyOfAQueryNode() {
    assertThat(collectDemotedNames(false))
        .as("the demotions without a full link")
        .containsExactly("query-0");

    assertThat(collectDemotedNames(true)).as("the demotions while links are full").isEmpty();
  }

  /** Returns the nodes that are demoted during 10 s in which query-0 reports 900 ms. */
  private static Set<String> collectDemotedNames(boolean areLinksFull) {
    FakeCluster cluster = new FakeCluster(4);
    DemotionManager manager = new DemotionManager(cluster.metadata);
    Set<String> demotedNames = new HashSet<>();
    for (long nowMs = 0; nowMs < 10_000; nowMs += PlacementManager.STEP_INTERVAL_MS) {
      for (int index = 0; index < 3; index++) {
        // Only ingest nodes set isLinkFull.
        NodeLoad ingestLoad = new NodeLoad(4, 10, areLinksFull);
        NodeLoad queryLoad = new NodeLoad(4, index == 0 ? 900 : 10);
        List.of(
                observeNode("ingest-", Role.INGEST, index, ingestLoad, nowMs),
                observeNode("query-", Role.QUERY, index, queryLoad, nowMs))
            .forEach(node -> cluster.nodes.put(node.name(), node));
      }
      demotedNames.addAll(manager.updateDemotions(cluster.takeSnapshot(), nowMs).keySet());
    }
    return demotedNames;
  }

  private static NodeObservation observeNode(
      String namePrefix, Role role, int index, NodeLoad load, long nowMs) {
    return new NodeObservation(
        FakeCluster.createNodeInfo(namePrefix + index, role, "zone-" + index),
        new NodeStatus(
            NodeStatus.Phase.RUNNING, List.of(), List.of(), List.of(), load, Headroom.UNMEASURED),
        0,
        nowMs,
        0,
        nowMs / PlacementManager.STEP_INTERVAL_MS);
  }
}
