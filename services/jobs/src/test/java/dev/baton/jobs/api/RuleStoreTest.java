package dev.baton.jobs.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.FeatureGate;
import dev.baton.jobs.rule.DeletionIndex;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleStoreTest {
  private final InMemoryMetadataStore metadata = new InMemoryMetadataStore();
  private final RuleStore store =
      new RuleStore(
          metadata,
          FeatureGate.ALL_ENABLED,
          new DeletionIndex(metadata.watchTable(Tables.DELETIONS).join(), _ -> {}));

  @Test
  void refusesAThirdConcurrentListingOfOneEnvironmentOnly() {
    runDuringListing(
        1,
        () ->
            runDuringListing(
                1,
                () -> {
                  assertThatThrownBy(() -> runDuringListing(1, () -> {}))
                      .hasMessageContaining("too many requests");
                  assertThat(runDuringListing(2, () -> {})).isZero();
                }));
    assertThat(runDuringListing(1, () -> {})).isZero();
  }

  /** Returns the number of rules. */
  private int runDuringListing(int environmentId, Runnable action) {
    return store.useRules(
        new Environment(environmentId, "environment", List.of(0), List.of()),
        rules -> {
          action.run();
          return rules.size();
        });
  }
}
