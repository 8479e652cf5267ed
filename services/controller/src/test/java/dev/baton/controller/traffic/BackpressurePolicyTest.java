package dev.baton.controller.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.log.Position;
import dev.baton.logclient.protocol.UsageMethods.Flow;
import dev.baton.logclient.protocol.UsageMethods.FlowLoad;
import dev.baton.logclient.protocol.UsageMethods.Throttle;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.PartitionStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackpressurePolicyTest {
  private static final Flow LARGE = new Flow(0, 1);

  private final BackpressurePolicy policy = new BackpressurePolicy();
  private long largeLoad = 80_000;
  private long nowMs;

  @Test
  void tightensWhileLagGrowsAndEndsOnceTheReplicasAreFresh() {
    assertThat(planThrottles(2_000)).isEmpty();
    assertThat(planThrottles(3_000)).isEmpty();
    assertThat(planThrottles(4_000)).containsExactly(new Throttle(LARGE, 40_000));
    assertThat(planThrottles(4_500)).containsExactly(new Throttle(LARGE, 20_000));
    assertThat(planThrottles(2_000)).containsExactly(new Throttle(LARGE, 20_000));
    assertThat(planThrottles(1_000)).isEmpty();
  }

  @Test
  void replicasThatCatchUpThrottleNobody() {
    assertThat(planThrottles(60_000)).isEmpty();
    assertThat(planThrottles(50_000)).isEmpty();
  }

  @Test
  void smallEnvironmentsAreNeverResponsible() {
    largeLoad = 3_000;
    planThrottles(5_000);
    assertThat(planThrottles(7_000)).isEmpty();
  }

  @Test
  void partitionLagsOnlyAsMuchAsItsFreshestReplica() {
    FakeCluster cluster = new FakeCluster(1).createPartitions();
    cluster.putEntry(
        Tables.PLACEMENTS,
        0,
        new Placement(0, List.of("ingest-1"), List.of("query-1", "query-2"), List.of()));
    cluster.setReports(
        "ingest-1",
        route ->
            new PartitionStatus.Writing(
                route.partition(), FakeCluster.createCheckpoint(1, 90), new Position(1, 0), 0));
    Map.of("query-1", 30_000L, "query-2", 200L)
        .forEach((name, stalenessMs) -> {
          cluster.startNode(name, Role.QUERY, name);
          cluster.setReports(
              name,
              route ->
                  new PartitionStatus.Reading(
                      route.partition(),
                      ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, name),
                      FakeCluster.createCheckpoint(1, 10),
                      stalenessMs));
        });
    assertThat(TrafficControl.measureLags(cluster.takeSnapshot())).isEqualTo(Map.of(0, 200L));
  }

  private List<Throttle> planThrottles(long stalenessMs) {
    nowMs += 2_000;
    return policy.planThrottles(
        Map.of(0, stalenessMs),
        List.of(
            new FlowLoad(LARGE, largeLoad, largeLoad, 0),
            new FlowLoad(new Flow(0, 2), 2_500, 2_500, 0),
            new FlowLoad(new Flow(1, 3), 90_000, 90_000, 0)),
        nowMs);
  }
}
