package dev.baton.controller.switching;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.UnavailableException;
import dev.baton.controller.FakeCluster;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.SegmentStores;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PreflightTest {
  private final FakeCluster cluster = new FakeCluster(1).createPartitions();
  private final Preflight preflight = new Preflight(cluster.getStores(), cluster::takeSnapshot);

  @Test
  void trialLoadLeavesNoSegmentAndADeadNodeIsOnlyAWarning() {
    cluster.setSilence("query-1", 10_000);
    assertThat(preflight.runChecks("green"))
        .extracting(check -> check.name() + " " + check.outcome())
        .containsExactly("zones PASSED", "trial_load PASSED", "nodes WARNING");
    assertThat(cluster.getStore("green").listSegments().join()).isEmpty();
  }

  @Test
  void unreachableTargetFailsWithARemedy() {
    SegmentStores stores =
        _ -> CompletableFuture.failedFuture(new UnavailableException("connection refused"));
    HealthCheck check = new Preflight(stores, cluster::takeSnapshot).runChecks("green").getFirst();
    assertThat(check)
        .returns(HealthCheck.Outcome.FAILED, HealthCheck::outcome)
        .returns("connection refused", HealthCheck::detail);
    assertThat(check.remedy()).contains("Start the servers of green");
  }
}
