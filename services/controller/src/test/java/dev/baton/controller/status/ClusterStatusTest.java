package dev.baton.controller.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import dev.baton.controller.FakeCluster;
import dev.baton.controller.switching.SwitchHistory;
import dev.baton.log.Position;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.ConsumerRegistration;
import dev.baton.node.PartitionStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private final FakeCluster cluster = new FakeCluster(2).createPartitions();

  @BeforeEach
  void reportProgress() {
    cluster.setReports(
        "ingest-1",
        route ->
            new PartitionStatus.Writing(
                route.partition(), FakeCluster.createCheckpoint(1, 50), new Position(1, 0), 4));
    for (String node : List.of("query-1", "query-2")) {
      new ConsumerRegistration(cluster.metadata, ConsumerProgress.Kind.REPLICA, node)
          .registerPartitions(List.of(0, 1))
          .join();
      reportReplica(node, 50, 100);
    }
  }

  @Test
  void healthyStatusHasNoProblemAndNoSecret() {
    assertThat(getStatus().problems()).isEmpty();
    assertThat(new String(Json.toBytes(getStatus()), UTF_8))
        .contains("password")
        .doesNotContain("secret");
  }

  @Test
  void namesEachProblem() {
    cluster.setSilence("ingest-1", 5_000);
    reportReplica("query-2", 20, 42_000);
    assertThat(getStatus().problems())
        .contains(
            "no writer responds for partitions 0, 1, 2",
            "only one replica is fresh for partitions 0, 1",
            "node ingest-1 in zone a is down");
    cluster.setSilence("ingest-1", 0);
    assertThat(getStatus().problems())
        .contains("consumer replica:query-2 is 42 s and 60 events behind");
  }

  @Test
  void namesAStoppedConsumer() {
    new ConsumerRegistration(cluster.metadata, ConsumerProgress.Kind.USER, "export")
        .registerPartitions(List.of(0))
        .join();
    assertThat(getStatus().problems())
        .containsExactly("consumer user:export has stopped, and the log retains 50 events for it");

    cluster.setSilence("ingest-1", 5_000);
    assertThat(getStatus().problems())
        .contains("consumer user:export has stopped, and the log retains 50 events for it");
  }

  private void reportReplica(String node, long offset, long stalenessMs) {
    cluster.setReports(
        node,
        route ->
            new PartitionStatus.Reading(
                route.partition(),
                "replica:" + node,
                FakeCluster.createCheckpoint(1, offset),
                stalenessMs));
  }

  private ClusterStatus getStatus() {
    return ClusterStatus.of(
        List.of(), cluster.takeSnapshot(), SwitchHistory.EMPTY.value(), List.of(), _ -> true);
  }
}
