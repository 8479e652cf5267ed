package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.workload.Workload;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.IngestThrottle;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** All ingest stalls for 30 s mid-switch, and clients then resend their backlog. */
class BacklogIT {
  /** A backlog saturates this many cores on any machine. */
  private static final int SERVER_CORE_COUNT = 4;

  private static final long CAPACITY_EVENTS_PER_SECOND =
      ProcessCluster.HAS_CORES_FOR_TIME_BOUNDS ? 60_000 : 3_000;
  private static final long LOAD_EVENTS_PER_SECOND = CAPACITY_EVENTS_PER_SECOND * 7 / 10;
  private static final long SATURATING_EVENTS_PER_SECOND = 5 * CAPACITY_EVENTS_PER_SECOND;
  private static final Duration MAX_STALENESS = Duration.ofSeconds(60);
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(25);
  private static final Duration STALL_TIME = Duration.ofSeconds(30);
  private static final Duration MAX_RECOVERY_TIME = Duration.ofMinutes(2);

  /** At 70% of the capacity, the backlog's own events take 21 s. */
  private static final Duration MIN_THROTTLED_RECOVERY_TIME = Duration.ofSeconds(20);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  @Test
  void acksTheBacklogWithinTwoMinutesAtSeventyPercentOfTheCapacity() throws Exception {
    cluster.startCluster(new LocalOptions().setLogRetentionSeconds(0));
    List<String> ingestNodes = cluster.nodes().listRole(ClusterFile.INGEST);
    String throttle =
        IngestThrottle.createJvmOption(
            cluster.getDirectory(), CAPACITY_EVENTS_PER_SECOND / ingestNodes.size());
    for (String name : ingestNodes) {
      cluster.nodes().restartWithOption(name, throttle);
    }

    assertThat(assertRecovery()).isGreaterThan(MIN_THROTTLED_RECOVERY_TIME);
  }

  @Test
  void staysFreshWhileTheBacklogSaturatesTheProcessors() throws Exception {
    cluster.startCluster(new LocalOptions().setLogRetentionSeconds(0));

    assertRecovery();

    // That backlog may end before any answer can be overdue, so the saturation is prolonged.
    cluster.admin().startSlowSwitch("blue");
    try (CheckedLoad overload = cluster.startLoad(Workload.DEMO, SATURATING_EVENTS_PER_SECOND)) {
      Deadline.after(MAX_STALENESS).sleepUntilExpired();
      long startNs = System.nanoTime();
      overload.waitForAnswers();
      Duration staleness = Duration.ofNanos(System.nanoTime() - startNs);
      cluster.logStep(
          "under saturation, answers lagged by " + staleness + ": " + overload.getCounts());
      cluster.assertTimeBound(
          "the staleness", () -> assertThat(staleness).isLessThan(MAX_STALENESS));
    }
  }

  /** Returns how long the backlog took to be acked. */
  private Duration assertRecovery() throws Exception {
    NodeFaults nodes = cluster.nodes();
    nodes.limitCores(nodes.listAll(), SERVER_CORE_COUNT);
    try (CheckedLoad _ = cluster.startLoad(Workload.DEMO, LOAD_EVENTS_PER_SECOND)) {
      Deadline.after(WARM_UP_TIME).sleepUntilExpired();
    }
    CheckedLoad load = cluster.startLoad(Workload.DEMO, LOAD_EVENTS_PER_SECOND);
    String switchId = cluster.admin().startSlowSwitch("green");

    load.beginOutage();
    nodes.freezeNodes(nodes.listRole(ClusterFile.INGEST));
    Deadline.after(STALL_TIME).sleepUntilExpired();
    nodes.resumeNodes(nodes.listRole(ClusterFile.INGEST));
    load.endOutage();
    Duration recoveryTime = load.waitForBacklog();
    cluster.logStep("the backlog was acked after " + recoveryTime);
    load.waitForAnswers();

    cluster.admin().completeSwitch(switchId);
    load.assertPromises();
    nodes.assertRunning(nodes.listAll());
    cluster.assertTimeBound(
        "the recovery time", () -> assertThat(recoveryTime).isLessThan(MAX_RECOVERY_TIME));
    return recoveryTime;
  }
}
