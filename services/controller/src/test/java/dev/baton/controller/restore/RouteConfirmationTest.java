package dev.baton.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.common.UnavailableException;
import dev.baton.log.route.Route;
import dev.baton.log.segment.InMemorySegmentStore;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStores;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteConfirmationTest {
  private static final List<NodeInfo> NODES =
      Stream.of("blue-a", "blue-b", "blue-c", "old-a", "old-b", "ingest-a")
          .map(RouteConfirmationTest::createNode)
          .toList();

  private final InMemoryMetadataStore metadata = new InMemoryMetadataStore();
  private final SegmentStore store = new InMemorySegmentStore();
  private SegmentStores stores = _ -> CompletableFuture.completedFuture(store);

  @Test
  void refusesRoutesThatLackASegmentWithABatchAlthoughNoNodeHasSeenIt() {
    metadata.updateEntry(Tables.ROUTES, "0", _ -> new Route(0, 2, List.of())).join();
    TestSegments.appendBatch(TestSegments.createWithHeader(store, new SegmentId(0, 1, 7)));
    SegmentAppender later = TestSegments.createWithHeader(store, new SegmentId(0, 2, 7));
    restoreMetadata("external", List.of());
    registerNode("ingest-a");
    assertConfirms();

    TestSegments.appendBatch(later);
    restoreMetadata("external", List.of());
    registerNode("ingest-a");

    assertThatThrownBy(this::assertConfirms).hasMessageContaining("has batches in segment 0-2-");
  }

  @Test
  void waitsForALogClusterThatCannotBeSearchedUnlessItIsLost() {
    stores = _ -> CompletableFuture.failedFuture(new UnavailableException("no broker answers"));
    restoreMetadata("external", List.of());
    registerNode("ingest-a");
    assertThatThrownBy(this::assertConfirms)
        .hasMessageContainingAll("no broker answers", "--lost log-cluster:external");

    restoreMetadata("external", List.of("log-cluster:external"));
    registerNode("ingest-a");
    assertConfirms();
  }

  @Test
  void waitsForTheLogServersOfAllZonesButOne() {
    restoreMetadata("blue", List.of());
    assertAwaits("[blue-a, blue-b, blue-c]");
    registerNode("blue-a");
    assertAwaits("[blue-b, blue-c]");
    registerNode("blue-c");
    assertConfirms();
  }

  @Test
  void lostServerIsNotAwaitedAndConfirmsNothing() {
    restoreMetadata("blue", List.of("blue-a"));
    registerNode("blue-b");
    assertAwaits("[blue-c]");

    restoreMetadata("blue", List.of("blue-a", "blue-c"));
    assertAwaits("[blue-b]");
    registerNode("blue-b");
    assertConfirms();
  }

  @Test
  void waitsForTheIngestNodesOfAnExternalCluster() {
    restoreMetadata("external", List.of());
    assertAwaits("[ingest-a]");
    registerNode("ingest-a");
    assertConfirms();
  }

  private void assertAwaits(String names) {
    assertThatThrownBy(() -> RouteConfirmation.confirmRoutes(metadata, stores))
        .hasMessageContaining("waits for " + names);
  }

  private void assertConfirms() {
    RouteConfirmation.confirmRoutes(metadata, stores);
    assertThat(metadata.readTable(RouteConfirmation.TABLE).join()).isEmpty();
  }

  /** The store assigns its own versions, so the witnesses get those. */
  private void restoreMetadata(String logCluster, List<String> lostNodes) {
    MetadataImage image =
        MetadataImage.EMPTY
            .replaceTable(
                Tables.NODES,
                NODES.stream().collect(Collectors.toMap(NodeInfo::name, node -> node)))
            .replaceTable(
                Tables.LOG_CLUSTERS,
                Map.of(
                    logCluster,
                    new LogCluster(logCluster, "kafka", "host:1", Map.of(), false),
                    "old",
                    new LogCluster("old", "kafka", "host:2", Map.of(), true)));
    image
        .readTable(Tables.LOG_CLUSTERS)
        .forEach(
            (name, value) -> metadata.updateEntry(Tables.LOG_CLUSTERS, name, _ -> value).join());
    List<RouteConfirmation.Witness> witnesses =
        RouteConfirmation.addTo(image, lostNodes)
            .readTable(RouteConfirmation.TABLE)
            .firstEntry()
            .getValue()
            .witnesses()
            .stream()
            .map(witness ->
                new RouteConfirmation.Witness(
                    witness.node(), registerNode(witness.node().name()), witness.lost()))
            .toList();
    metadata
        .updateEntry(
            RouteConfirmation.TABLE,
            Tables.SINGLETON_KEY,
            _ -> new RouteConfirmation(witnesses, lostNodes))
        .join();
  }

  private long registerNode(String name) {
    return metadata.updateEntry(Tables.NODES, name, _ -> createNode(name)).join().version();
  }

  private static NodeInfo createNode(String name) {
    String[] parts = name.split("-", -1);
    boolean isIngest = parts[0].equals("ingest");
    return new NodeInfo(
        name,
        isIngest ? Role.INGEST : Role.LOG,
        parts[1],
        new Endpoint(name, 1),
        "",
        isIngest ? null : parts[0]);
  }
}
