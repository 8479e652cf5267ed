package dev.baton.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.registry.Deletion;
import dev.baton.node.StorageMethods;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Queries on nodes that lack a change of the environment. */
class StaleMetadataTest {
  private static final int ENVIRONMENT = TestQueryCluster.ENVIRONMENT;
  private static final Deletion DELETION =
      new Deletion(ENVIRONMENT, "shop", "api", Map.of(0, 1L), 1_000, null);

  private final TestQueryCluster cluster = new TestQueryCluster();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void unconfirmedEnvironmentIsRefusedEvenWithAllowStale() {
    cluster.confirmEnvironment =
        _ -> {
          throw new UnavailableException("unconfirmed");
        };

    assertThatThrownBy(this::countEvents).hasMessage("unconfirmed");
  }

  @Test
  void replicaThatLacksADeletionLeavesTheAnswerToItsPeer() {
    cluster.nodes.getFirst().appendBlock(0, ENVIRONMENT, encodeEvent());
    assertThat(countEvents()).isEqualTo(1);

    cluster.confirmEnvironment = environment -> environment.withDeletion(DELETION);
    cluster.nodes.stream().skip(1).forEach(node -> node.deletionVersion = DELETION.version());

    assertThat(countEvents()).isZero();
  }

  @Test
  void answerHasADeletionInAllPartitionsOrInNone() {
    for (int partition = 0; partition < TestQueryCluster.PARTITION_COUNT; partition++) {
      for (InMemoryShards node : cluster.nodes) {
        node.appendBlock(partition, ENVIRONMENT, encodeEvent());
      }
    }
    cluster.nodes.get(1).deleteBlocks(ENVIRONMENT, 1, DELETION.version());
    // The other nodes get the deletion only after they have acquired their snapshots.
    cluster.nodes.forEach(
        node -> node.openListener = () -> node.deleteBlocks(ENVIRONMENT, 1, DELETION.version()));

    assertThat(countEvents()).isZero();
  }

  @Test
  void deletionBetweenTheSnapshotsOfOneNodeAppliesToAllOfThem() {
    for (InMemoryShards node : cluster.nodes) {
      for (int partition = 0; partition < TestQueryCluster.PARTITION_COUNT; partition++) {
        node.appendBlock(partition, ENVIRONMENT, encodeEvent());
      }
      node.snapshotListener = () -> node.deleteBlocks(ENVIRONMENT, 1, DELETION.version());
    }

    assertThat(countEvents()).isZero();
  }

  @Test
  void queryFailsIfBothReplicasLackADeletion() {
    cluster.confirmEnvironment = environment -> environment.withDeletion(DELETION);
    cluster.nodes.getLast().deletionVersion = DELETION.version();

    assertThatThrownBy(this::countEvents)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("latest deletion");
  }

  @Test
  void coordinatorThatMissedTheEnvironmentsDeletionGetsNoPartialAnswer() {
    cluster.nodes.stream().skip(1).forEach(node -> node.deletionVersion = Deletion.FINAL_VERSION);

    assertThatThrownBy(this::countEvents).hasMessageContaining("has been deleted");
  }

  @Test
  void datasetLookupFindsOnlyStoredNamesAndWaitsForTheEnds() {
    cluster.nodes.get(1).appendBlock(0, ENVIRONMENT, encodeEvent());

    assertThat(hasEvents("API")).isTrue();
    assertThat(hasEvents("apy")).isFalse();
  }

  private boolean hasEvents(String dataset) {
    return cluster
        .call(
            new Endpoint("query-0", 1),
            StorageMethods.HAS_EVENTS,
            new StorageMethods.DatasetRequest(ENVIRONMENT, dataset, Map.of(0, 1L, 1, 0L)),
            5_000)
        .join();
  }

  private long countEvents() {
    return cluster.runQuery("api", "{'allow_stale': true}").at("/results/0/data/COUNT").asLong();
  }

  private static byte[] encodeEvent() {
    return TestEvent.encodeBlock(
        List.of(
            new TestEvent("api", (System.currentTimeMillis() - 60_000) * 1_000_000, 1, Map.of())));
  }
}
