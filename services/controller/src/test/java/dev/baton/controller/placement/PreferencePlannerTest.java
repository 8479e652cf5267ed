package dev.baton.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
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
    List<List<String>> planned = planByCount(UNPLACED, nodes);

    assertThat(planned)
        .allSatisfy(list ->
            assertThat(new FailureDomains(nodes).listDomains(list))
                .hasSize(Math.min(3, nodeCount))
                .doesNotHaveDuplicates());
    assertThat(computeImbalance(planned, nodes)).isLessThanOrEqualTo(1);
    assertThat(planByCount(planned, nodes)).isEqualTo(planned);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12, 31, 200})
  void lostZoneSpreadsEvenlyOverItsStandbys(int nodeCount) {
    List<List<String>> planned = planByCount(UNPLACED, createNodes(nodeCount));
    for (String zone : List.of("a", "b", "c")) {
      List<NodeInfo> survivors =
          createNodes(nodeCount).stream().filter(node -> !node.zone().equals(zone)).toList();

      assertThat(computeImbalance(planned, survivors)).isLessThanOrEqualTo(1);
      assertThat(listOwners(planByCount(planned, survivors), survivors))
          .as("owners after the takeovers")
          .isEqualTo(listOwners(planned, survivors));
    }
  }

  @Test
  void joiningNodeReceivesOnlyItsShare() {
    List<List<String>> before = planByCount(UNPLACED, createNodes(9));
    List<List<String>> after = planByCount(before, createNodes(10));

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
    assertThat(planByCount(UNPLACED, nodes))
        .allSatisfy(list -> assertThat(list).containsExactlyInAnyOrder("node-0", "node-3"));
  }

  @Test
  void keepsListsWhenNoNodeIsEligible() {
    List<List<String>> planned = planByCount(UNPLACED, createNodes(3));
    assertThat(planByCount(planned, List.of())).isEqualTo(planned);
  }

  @Test
  void nodesReceivePartitionsInProportionToTheirCapacity() {
    LoadModel model =
        new LoadModel(PartitionWeights.UNIFORM, Map.of("node-0", 8, "node-1", 4, "node-2", 4));

    assertThat(
            sumWeights(PreferencePlanner.planPreferences(UNPLACED, createNodes(3), model), model))
        .isEqualTo(Map.of("node-0", 129, "node-1", 64, "node-2", 64));
  }

  @Test
  void busyPartitionsOfOneNodeSpreadOutAndThenStay() {
    List<NodeInfo> nodes = createNodes(9);
    List<List<String>> before = planByCount(UNPLACED, nodes);
    List<Double> rates =
        before.stream().map(list -> list.getFirst().equals("node-0") ? 20_000.0 : 2_000).toList();
    LoadModel model = new LoadModel(PartitionWeights.UNIFORM.adjustTo(rates), Map.of());

    List<List<String>> after = PreferencePlanner.planPreferences(before, nodes, model);

    double meanLoad = IntStream.range(0, 257).map(model.weights()::getWeight).sum() / 9.0;
    assertThat(sumWeights(before, model).get("node-0") / meanLoad).isGreaterThan(4);
    assertThat(sumWeights(after, model).values()).allMatch(load -> load < 1.15 * meanLoad);
    assertThat(PreferencePlanner.planPreferences(after, nodes, model)).isEqualTo(after);
    assertThat(model.weights().adjustTo(rates.stream().map(rate -> 1.2 * rate).toList()))
        .isEqualTo(model.weights());
  }

  private static Map<String, Integer> sumWeights(List<List<String>> planned, LoadModel model) {
    return IntStream.range(0, planned.size())
        .boxed()
        .collect(
            Collectors.toMap(
                partition -> planned.get(partition).getFirst(),
                model.weights()::getWeight,
                Integer::sum));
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

  private static List<List<String>> planByCount(List<List<String>> current, List<NodeInfo> nodes) {
    return PreferencePlanner.planPreferences(current, nodes, LoadModel.UNIFORM);
  }
}
