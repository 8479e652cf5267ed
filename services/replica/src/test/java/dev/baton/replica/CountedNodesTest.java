package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CountedNodesTest {
  private final TestCluster cluster = new TestCluster("test", 1);

  @Test
  void addedNodeCountsUntilADeploymentRemovesIt() {
    startNode("added", Map.of());
    cluster.removeNode("added");

    assertThat(startNode("first", Map.of())).containsOnlyKeys("first", "added");
    assertThat(startNode("first", Map.of("added", 1))).containsOnlyKeys("first");
  }

  @Test
  void earlierRemovalDoesNotApplyToANodeThatWasAddedAgain() {
    startNode("added", Map.of());
    startNode("added", Map.of("added", 1));
    cluster.removeNode("added");

    assertThat(startNode("first", Map.of("added", 1))).containsOnlyKeys("first", "added");
  }

  private Map<String, String> startNode(String name, Map<String, Integer> removalCounts) {
    return CountedNodes.collectZones(cluster.connectNode(name, Path.of("unused")), removalCounts);
  }
}
