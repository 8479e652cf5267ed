package dev.baton.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.client.ReplicaAssignment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LeaderOrderTest {
  @Test
  void onlyTheThirdZoneActsOnALossyLinkAndAvoidsBothEnds() {
    assertThat(LeaderOrder.selectAvoidedZones("b", List.of(), Map.of("a", List.of("c"))))
        .containsExactlyInAnyOrder("a", "c");
    assertThat(LeaderOrder.selectAvoidedZones("a", List.of("c"), Map.of("b", List.of()))).isEmpty();
    assertThat(LeaderOrder.selectAvoidedZones("c", List.of(), Map.of("a", List.of("c")))).isEmpty();
  }

  @Test
  void zoneThatIsLossyForBothOthersIsAvoidedAlone() {
    assertThat(LeaderOrder.selectAvoidedZones("b", List.of("c"), Map.of("a", List.of("c"))))
        .containsExactly("c");
  }

  @Test
  void leadersMoveAndReturnWithoutAChangeOfReplicas() {
    Map<Integer, List<Integer>> original =
        ReplicaAssignment.assignReplicas(List.of(List.of(1, 4), List.of(2, 5), List.of(3, 6)), 25);

    Map<Integer, List<Integer>> moved =
        LeaderOrder.avoidZones(original, LeaderOrderTest::getZone, Set.of("a", "c"));

    assertThat(moved).hasSameSizeAs(original);
    moved.forEach((partition, replicas) -> {
      assertThat(replicas.getFirst()).isIn(2, 5);
      assertThat(replicas).containsExactlyInAnyOrderElementsOf(original.get(partition));
    });
    assertThat(LeaderOrder.restoreOrder(moved, LeaderOrderTest::getZone, Set.of("a", "b", "c")))
        .isEqualTo(original);
  }

  private static String getZone(int nodeId) {
    return List.of("a", "b", "c").get((nodeId - 1) % 3);
  }
}
