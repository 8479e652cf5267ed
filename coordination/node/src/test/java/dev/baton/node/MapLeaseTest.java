package dev.baton.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.FeatureGate;
import dev.baton.log.map.FakeFences;
import dev.baton.metadata.registry.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MapLeaseTest {
  private static final Environment NARROW = new Environment(1, "shop", List.of(0), List.of());
  private static final Environment WIDE =
      NARROW.includePartitions(List.of(1)).withMap(NARROW.resolveMap().moveTo(List.of(0, 1), 0));

  private final FakeFences log = new FakeFences();
  private final Deque<Environment> cachedEntries = new ArrayDeque<>(List.of(NARROW));
  private final MapLease lease =
      new MapLease(
          () -> CompletableFuture.completedFuture(null),
          (_, _) -> cachedEntries.size() > 1 ? cachedEntries.remove() : cachedEntries.element(),
          log,
          FeatureGate.ALL_ENABLED);

  @Test
  void writersConfirmAMapWithoutControllers() {
    assertThat(lease.confirmPartitions(NARROW).isComplete()).isTrue();
    assertThat(log.fences).containsOnlyKeys(0);
  }

  @Test
  void staleMapIsNeverReportedAsComplete() {
    log.fences.put(0, WIDE.resolveMap().version());
    assertThat(lease.confirmPartitions(NARROW).isComplete()).isFalse();
  }

  @Test
  void queryContinuesOnceTheNewMapHasLoaded() {
    log.fences.put(0, WIDE.resolveMap().version());
    cachedEntries.add(WIDE);
    assertThat(lease.confirmPartitions(NARROW)).isEqualTo(new MapLease.Confirmation(WIDE, true));
  }
}
