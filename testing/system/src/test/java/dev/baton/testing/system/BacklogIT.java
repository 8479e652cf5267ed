package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.workload.Workload;
import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * All ingest stalls for 30 s mid-switch at 70% of the peak rate, and clients then resend their
 * backlog.
 */
class BacklogIT {
  /** Keeps the peak rate, and with it the test's disk use, the same on large machines. */
  private static final int SERVER_CORE_COUNT = 4;

  private static final long SATURATING_EVENTS_PER_SECOND = 300_000;
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(25);
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(10);
  private static final Duration CALIBRATION_STALL_TIME = Duration.ofSeconds(15);
  private static final Duration STALL_TIME = Duration.ofSeconds(30);
  private static final Duration MAX_RECOVERY_TIME = Duration.ofMinutes(2);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  /** How long the backlog took to be acked, and the rate at which it became queryable. */
  private record Recovery(Duration ackTime, long eventsPerSecond) {}

  @Test
  void acksTheBacklogWithinTwoMinutesAndStaysFresh() throws Exception {
    cluster.startCluster(new LocalOptions().setLogRetentionSeconds(0));
    NodeFaults nodes = cluster.nodes();
    nodes.limitCores(nodes.listAll(), SERVER_CORE_COUNT);
    long saturatedRate = measureSaturatedRate();
    long peakRate = Math.max(saturatedRate, measureDrainRate(saturatedRate * 7 / 10));
    cluster.logStep("the load is 70% of " + peakRate + " events/s");
    CheckedLoad load = cluster.startLoad(Workload.DEMO, peakRate * 7 / 10);
    String switchId = cluster.admin().startSlowSwitch("green");

    Duration recoveryTime = stallIngest(load, STALL_TIME).ackTime();

    cluster.admin().completeSwitch(switchId);
    load.assertPromises();
    nodes.assertRunning(nodes.listAll());
    cluster.assertTimeBound(
        "the recovery time", () -> assertThat(recoveryTime).isLessThan(MAX_RECOVERY_TIME));
  }

  private Recovery stallIngest(CheckedLoad load, Duration stallTime) throws Exception {
    NodeFaults nodes = cluster.nodes();
    load.beginOutage();
    nodes.freezeNodes(nodes.listRole(ClusterFile.INGEST));
    Deadline.after(stallTime).sleepUntilExpired();
    long firstCount = load.getCounts().eventCount();
    long startNs = System.nanoTime();
    nodes.resumeNodes(nodes.listRole(ClusterFile.INGEST));
    load.endOutage();
    Duration ackTime = load.waitForBacklog();
    long eventCount = load.getCounts().eventCount() - firstCount;
    load.waitForAnswers();
    Recovery recovery =
        new Recovery(ackTime, (long) (eventCount * 1e9 / (System.nanoTime() - startNs)));
    cluster.logStep("after a stall of " + stallTime + ": " + recovery);
    return recovery;
  }

  /** Refusals cost CPU, so the cluster may drain a backlog faster than it runs when saturated. */
  private long measureDrainRate(long eventsPerSecond) throws Exception {
    try (CheckedLoad load = cluster.startLoad(Workload.DEMO, eventsPerSecond)) {
      load.waitForAnswers();
      return stallIngest(load, CALIBRATION_STALL_TIME).eventsPerSecond();
    }
  }

  /** Returns the rate at which the saturated cluster acks events and makes them queryable. */
  private long measureSaturatedRate() {
    try (CheckedLoad overload = cluster.startLoad(Workload.DEMO, SATURATING_EVENTS_PER_SECOND)) {
      Deadline.after(WARM_UP_TIME).sleepUntilExpired();
      long firstCount = overload.getCounts().eventCount();
      long ackStartNs = System.nanoTime();
      overload.waitForAnswers();
      long answerStartNs = System.nanoTime();
      Deadline.after(MEASUREMENT_TIME).sleepUntilExpired();
      long eventCount = overload.getCounts().eventCount() - firstCount;
      long ackDurationNs = System.nanoTime() - ackStartNs;
      overload.waitForAnswers();
      // The slower stage sets the rate: replicas that catch up
      // apply events faster than any were acked.
      long rate =
          (long) (eventCount * 1e9 / Math.max(ackDurationNs, System.nanoTime() - answerStartNs));
      cluster.logStep("the saturated rate is " + rate + " events/s");
      return rate;
    }
  }
}
