package dev.baton.controller.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.StorageMethods;
import dev.baton.node.UsageCounters;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageCollectorTest {
  @Test
  void omitsTheStoredBytesOfAnEnvironmentWithAnUnmeasuredPartition() {
    // Without data partitions in the settings, no writer has to report totals.
    FakeCluster cluster = new FakeCluster(0);
    cluster.startNode("query-1", Role.QUERY, "a");
    cluster.putEntry(Tables.ENVIRONMENTS, 1, new Environment(1, "measured", List.of(0), List.of()));
    cluster.putEntry(Tables.ENVIRONMENTS, 2, new Environment(2, "wide", List.of(0, 1), List.of()));
    Iterator<Object> replies =
        List.<Object>of(
                new StorageMethods.StoredBytes(Map.of(0, Map.of(1, 10L, 2, 20L))),
                new UsageCounters.Report(Map.of()))
            .iterator();

    assertThat(
            new UsageCollector(
                    cluster.connectController((_, _) -> replies.next()),
                    cluster::takeSnapshot,
                    "controller-1")
                .collectUsage())
        .map(UsageView::storedBytes)
        .containsExactly(10L, null);
  }
}
