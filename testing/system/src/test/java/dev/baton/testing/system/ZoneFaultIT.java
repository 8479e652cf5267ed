package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ContinuousSwitch;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.check.TimeBounds;
import dev.baton.verify.probe.EntryNodeTracker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Faults within one zone, each in the middle of a switch. All promises hold, time bounds included.
 */
class ZoneFaultIT {
  /** Longer than the stall bound, so that a fault which is only outlasted fails the test. */
  private static final Duration FAULT_DURATION = TimeBounds.MAX_STALL.plusSeconds(1);

  private static final String CONSUMER = "consumer";

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private NodeFaults nodes;
  private CheckedLoad load;
  private ContinuousSwitch switches;

  @BeforeEach
  void startCluster() throws Exception {
    cluster.startCluster(new LocalOptions());
    nodes = cluster.nodes();
    cluster.startConsumer(CONSUMER);
    load = cluster.startLoad();
    switches = new ContinuousSwitch(cluster.admin());
  }

  @Test
  void survivesKillAndFreezeOfEachRole() throws Exception {
    for (String name : List.of("ingest-1", "blue-2", "green-3", "query-1", "job-2")) {
      killAndFreeze(() -> List.of(name));
    }
    killAndFreeze(() -> List.of(cluster.admin().findLeader().name()));

    Map<String, EntryNodeTracker.Summary> ingestNodes =
        finishAndAssertPromises().probes().ingestNodes();
    cluster.assertTimeBound(
        "the stalls of each ingest node",
        () ->
            assertThat(List.of(ingestNodes.get("ingest-2"), ingestNodes.get("ingest-3")))
                .as("the ingest nodes that had no fault")
                .allMatch(node -> node.longestStallMs() <= TimeBounds.MAX_STALL.toMillis()));
  }

  @Test
  void survivesKillAndFreezeOfTheZoneWithTheZooKeeperLeader() throws Exception {
    killAndFreeze(() -> nodes.listZone(cluster.admin().findLeader().zone()));
    finishAndAssertPromises();
  }

  private void killAndFreeze(Supplier<List<String>> selectNodes) throws Exception {
    switches.waitUntilMidSwitch();
    List<String> killed = selectNodes.get();
    nodes.killNodes(killed);
    load.waitForAcks();
    load.waitForAnswers();
    nodes.startNodes(killed);

    switches.waitUntilMidSwitch();
    List<String> frozen = selectNodes.get();
    nodes.freezeNodes(frozen);
    Deadline.after(FAULT_DURATION).sleepUntilExpired();
    load.waitForAnswers();
    nodes.resumeNodes(frozen);
    nodes.waitUntilReady(nodes.listAll());
  }

  private CheckedLoad.Result finishAndAssertPromises() throws IOException {
    switches.completeSwitch();
    CheckedLoad.Result result = load.assertPromises(cluster.getConsumerOutput(CONSUMER));
    nodes.assertRunning(nodes.listAll());
    return result;
  }
}
