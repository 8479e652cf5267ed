package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.cli.local.LocalOptions;
import dev.baton.log.write.Handoff;
import dev.baton.log.write.PartitionWriter;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ClusterAdmin;
import dev.baton.testing.harness.NodeDebugger;
import dev.baton.testing.harness.ProcessCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Aborts and rolls back a switch under load while the writer is suspended at each step of a
 * handoff.
 */
class HandoffStepIT {
  /** Each step is the entry of a method. */
  private enum Step {
    COMMAND_RECEIVED(Handoff.class, "moveToCluster", false),
    SUCCESSOR_CREATED(Handoff.class, "recordPending", false),
    SUCCESSOR_PENDING(Handoff.class, "continueLocally", true),
    SUCCESSOR_WRITABLE(PartitionWriter.class, "sealSegment", true),
    MARKER_CONFIRMED(Handoff.class, "recordEnd", true);

    final Class<?> type;
    final String methodName;
    final boolean isPending;

    Step(Class<?> type, String methodName, boolean isPending) {
      this.type = type;
      this.methodName = methodName;
      this.isPending = isPending;
    }
  }

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private ClusterAdmin admin;
  private NodeDebugger debugger;
  private List<Integer> initialEpochs;

  @Test
  void abortAndRollbackTakeEffectAtEachStep() throws Exception {
    // With one ingest node, no standby takes over from the suspended writer.
    cluster.startCluster(new LocalOptions().setIngestNodeCount(1).setPartitionCount(11));
    admin = cluster.admin();
    debugger = new NodeDebugger(cluster, "ingest-1");
    CheckedLoad load = cluster.startLoad();
    initialEpochs =
        admin
            .get("/admin/partitions")
            .valueStream()
            .map(entry -> entry.required("epoch").asInt())
            .toList();
    int partition = 0;
    for (Step step : Step.values()) {
      checkAbort(step, partition++);
      checkRollback(step, partition++);
      load.waitForAcks();
    }
    checkLateCommand(partition);
    debugger.close();
    load.assertPromises();
    assertThat(admin.get("/admin/audit").required("consistent").asBoolean()).isTrue();
  }

  private void checkAbort(Step step, int partition) throws InterruptedException {
    String id = interruptSwitch(step, partition, "abort");
    admin.waitForState(id, "aborted");
    assertThat(admin.getSwitch(id).required("moved_count").asInt())
        .isEqualTo(step.isPending ? 1 : 0);
    assertPartition(partition, step.isPending ? "green" : "blue", step.isPending ? 1 : 0);
  }

  private void checkRollback(Step step, int partition) throws InterruptedException {
    admin.waitForState(interruptSwitch(step, partition, "rollback"), "rolled_back");
    assertPartition(partition, "blue", step.isPending ? 2 : 0);
  }

  /** A command of an aborted switch reaches its compare-and-set while the next switch runs. */
  private void checkLateCommand(int partition) throws InterruptedException {
    String firstId = startSwitchUntil(Step.SUCCESSOR_CREATED, partition);
    AtomicReference<String> secondId = new AtomicReference<>();
    debugger.runAtBreakpoint(() -> {
      admin.controlSwitch(firstId, "abort");
      secondId.set(admin.startSwitch(Map.of("target", "green", "partitions", List.of(0, 1))));
    });
    admin.waitForState(secondId.get(), "completed");
    assertPartition(partition, "blue", 0);
  }

  private String interruptSwitch(Step step, int partition, String action)
      throws InterruptedException {
    String id = startSwitchUntil(step, partition);
    debugger.runAtBreakpoint(() -> {
      // The reply to an abort waits for the suspended handoff.
      Thread.startVirtualThread(() -> admin.controlSwitch(id, action));
      admin.waitForSwitch(
          id,
          "has a new goal at " + step,
          status -> !status.required("goal").asText().equals("complete"));
      if (step.isPending) {
        assertThat(admin.getSwitch(id).required("state").asText()).isIn("paused", "rolling_back");
      }
    });
    return id;
  }

  private String startSwitchUntil(Step step, int partition) {
    debugger.setBreakpoint(step.type, step.methodName);
    return admin.startSwitch(Map.of("target", "green", "partitions", List.of(partition)));
  }

  private void assertPartition(int partition, String expectedLogCluster, int handoffCount) {
    int expectedEpoch = initialEpochs.get(partition) + handoffCount;
    JsonNode actual = admin.getPartition(partition);
    assertThat(actual.required("log_cluster").asText())
        .as("%s", actual)
        .isEqualTo(expectedLogCluster);
    // A timeout on a starved machine causes a takeover, which adds an epoch.
    assertThat(actual.required("epoch").asInt())
        .as("%s", actual)
        .isGreaterThanOrEqualTo(expectedEpoch);
    cluster.assertTimeBound(
        "no takeover of partition " + partition,
        () -> assertThat(actual.required("epoch").asInt()).isEqualTo(expectedEpoch));
  }
}
