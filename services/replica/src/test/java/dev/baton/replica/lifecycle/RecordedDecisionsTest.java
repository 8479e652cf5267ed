package dev.baton.replica.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Versioned;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.replica.TestCluster;
import dev.baton.replica.file.EventFilter;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordedDecisionsTest {
  @Test
  void publishesNoDeletionBeforeItHasAllEarlierOnes() {
    ClusterAccess cluster =
        new TestCluster("first", 1).connectNode("a", Path.of("unused")).cluster();
    RecordedDecisions decisions = new RecordedDecisions(cluster);
    TableCache<Deletion> cache = cluster.awaitTable(Tables.DELETIONS);
    Deletion earlier = new Deletion(7, "shop", "earlier", Map.of(0, 10L), 1, null);
    Deletion later = new Deletion(7, "shop", "later", Map.of(0, 10L), 2, null);

    cache.beginUpdate();
    cache.applyChange(later.key(), new Versioned<>(later, 1));
    assertThat(decisions.getDeletionVersion(7)).isZero();
    assertThat(decisions.getFilter(0, 7)).isEqualTo(EventFilter.ALL);

    cache.applyChange(earlier.key(), new Versioned<>(earlier, 1));
    cache.finishUpdate();
    assertThat(decisions.getDeletionVersion(7)).isEqualTo(2);
    assertThat(decisions.getFilter(0, 7).datasetEnds()).containsOnlyKeys("earlier", "later");
  }
}
