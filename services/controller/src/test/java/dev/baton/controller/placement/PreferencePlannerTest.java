package dev.baton.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreferencePlannerTest {
  private static final List<List<String>> UNPLACED = Collections.nCopies(257, List.of());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 12, 31, 200})
  void balancesPrimariesOverDistinctZonesAndIsStable(int nodeCount) {
    List<NodeInfo> nodes = createNodes(nodeCount);
    List<List<String>> planned = PreferencePlanner.planPreferences(UNPLACED, nodes);

    assertThat(planned)
        .allSatisfy(list ->
            assertThat(new FailureDomains(nodes).listDomains(list))
                .hasSize(Math.min(3, nodeCount))
                .doesNotHaveDuplicates());
    assertThat(computeImbalance(planned, nodes)).isLessThanOrEqualTo(1);
    assertThat(PreferencePlanner.planPreferences(planned, nodes)).isEqualTo(planned);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12, 31, 200})
  void lostZoneSpreadsEvenlyOverItsStandbys(int nodeCount) {
    List<List<String>> planned =
        PreferencePlanner.planPreferences(UNPLACED, createNodes(nodeCount));
    for (String zone : List.of("a", "b", "c")) {
      List<NodeInfo> survivors =
          createNodes(nodeCount).stream().filter(node -> !node.zone().equals(zone)).toList();

      assertThat(computeImbalance(planned, survivors)).isLessThanOrEqualTo(1);
      assertThat(listOwners(PreferencePlanner.planPreferences(planned, survivors), survivors))
          .as("owners after the takeovers")
          .isEqualTo(listOwners(planned, survivors));
    }
  }

  @Test
  void joiningNodeReceivesOnlyItsShare() {
    List<List<String>> before = PreferencePlanner.planPreferences(UNPLACED, createNodes(9));
    List<List<String>> after = PreferencePlanner.planPreferences(before, createNodes(10));

    assertThat(
            IntStream.range(0, 257)
                .filter(partition ->
                    !before.get(partition).getFirst().equals(after.get(partition).getFirst()))
                .mapToObj(partition -> after.get(partition).getFirst()))
        .hasSize(25)
        .containsOnly("node-9");
  }

  @Test
  void singleZoneStillHasStandbys() {
    List<NodeInfo> nodes = createNodes(6).stream().filter(node -> node.zone().equals("a")).toList();
    assertThat(PreferencePlanner.planPreferences(UNPLACED, nodes))
        .allSatisfy(list -> assertThat(list).containsExactlyInAnyOrder("node-0", "node-3"));
  }

  @Test
  void keepsListsWhenNoNodeIsEligible() {
    List<List<String>> planned = PreferencePlanner.planPreferences(UNPLACED, createNodes(3));
    assertThat(PreferencePlanner.planPreferences(planned, List.of())).isEqualTo(planned);
  }

  static List<NodeInfo> createNodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(index ->
            FakeCluster.createNodeInfo(
                "node-" + index, Role.INGEST, List.of("a", "b", "c").get(index % 3)))
        .toList();
  }

  private static List<String> listOwners(List<List<String>> planned, List<NodeInfo> liveNodes) {
    Set<String> names = liveNodes.stream().map(NodeInfo::name).collect(Collectors.toSet());
    return planned.stream()
        .map(list -> list.stream().filter(names::contains).findFirst().orElseThrow())
        .toList();
  }

  private static int computeImbalance(List<List<String>> planned, List<NodeInfo> liveNodes) {
    List<String> owners = listOwners(planned, liveNodes);
    IntSummaryStatistics loads =
        liveNodes.stream()
            .mapToInt(node -> Collections.frequency(owners, node.name()))
            .summaryStatistics();
    return loads.getMax() - loads.getMin();
  }
}
