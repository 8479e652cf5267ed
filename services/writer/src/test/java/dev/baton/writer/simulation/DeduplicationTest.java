package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ExpectedFailure;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.PartitionedLog;
import dev.baton.log.Position;
import dev.baton.log.map.FencedLog;
import dev.baton.log.map.StaleMapException;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.logclient.protocol.AppendReply;
import dev.baton.logclient.protocol.AppendRequest;
import dev.baton.logclient.protocol.MapCondition;
import dev.baton.logclient.protocol.SendOrder;
import dev.baton.logclient.protocol.WriterMethods;
import dev.baton.node.PartitionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The deduplication window and its snapshots, with the limits that ship. */
class DeduplicationTest {
  private static final long MINUTE_MS = 60_000;

  private final Scenario scenario = new Scenario(new Simulation(1), WriterLimits.DEFAULT);

  /** The sender has missed a dataset's deletion, after which the batch has another ID. */
  @Test
  void duplicateFromASenderWithAStaleMapIsNotAcked() {
    Simulation simulation = new Simulation(1);
    FencedLog log =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS)
            .startNode("client")
            .log();
    Batch batch = new Batch(new BatchId(7, 1), 1, 1, new byte[10]);
    CompletableFuture<?> fence =
        log.appendBatch(0, batch, 0, 10_000).thenCompose(_ -> log.raiseFence(0, 1, 5, 10_000));
    simulation.advanceUntil(10_000, fence::isDone);

    CompletableFuture<?> stale = log.appendBatch(0, batch, 0, 10_000);
    CompletableFuture<?> current = log.appendBatch(0, batch, 5, 10_000);
    simulation.advanceTime(1_000);

    assertThat(stale).isCompletedExceptionally();
    assertThat(stale.exceptionNow()).isInstanceOf(StaleMapException.class);
    assertThat(current).isCompleted();
  }

  @Test
  void secondStandbyDropsItsCopyBeforeAWriterRefusesAndCanStillTakeOver() {
    Simulation.runSeeds(
        10,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(
                  simulation, 3, 3, new WriterLimits(1_024, 16_384, 1_500, 600_000, 250));
          Workload workload = new Workload(cluster);
          History history = workload.history();
          PartitionedLog log = cluster.getNode("ingest-2").log();
          for (int index = 0; index < 300; index++) {
            history.sendNewBatch(log, index % 3, 100);
            simulation.advanceTime(20);
          }
          simulation.advanceTime(1_000);
          assertThat(history.submissions()).allMatch(History.Submission::isAcked);

          cluster.getNode("ingest-0").process().pause(10_000);
          cluster.getNode("ingest-1").process().pause(10_000);
          List.copyOf(history.submissions())
              .forEach(submission -> history.resendBatch(log, submission));
          simulation.advanceTime(9_000);

          assertThat(history.submissions()).allMatch(History.Submission::isAcked);
          simulation.advanceTime(30_000);
          workload.finishAndCheck();
        });
  }

  @Test
  void windowOutlastsOutageWrongClockTrimmingAndLossOfAllMemory() {
    History.Submission first = scenario.appendBatch("ingest-1");
    scenario.getProcess("ingest-0").shiftWallClock(1_000 * MINUTE_MS);
    scenario.simulation.advanceTime(7 * MINUTE_MS);
    scenario.moveTo("green");
    scenario
        .cluster
        .listNodeNames()
        .forEach(node -> scenario.getProcess(node).pause(60 * MINUTE_MS));
    scenario.simulation.advanceTime(68 * MINUTE_MS);
    scenario.trimToRecoveryStart();
    assertThat(scenario.cluster.getLogCluster("blue").store().listSegments().join()).isEmpty();
    scenario.cluster.ingestNames().forEach(scenario.cluster::startNode);

    scenario.awaitResult(scenario.history.resendBatch(scenario.getLog("ingest-2"), first));
    scenario.workload.finishAndCheck();
  }

  @Test
  void requestDeliveredAfterTheWindowHasPassedIsRefused() {
    History.Submission first = scenario.appendBatch("ingest-1");
    AppendRequest late =
        new AppendRequest(
            MapCondition.INITIAL,
            Scenario.PARTITION,
            new SendOrder(7, 0, false),
            2_000,
            first.batch);
    scenario.simulation.advanceTime(20 * MINUTE_MS);

    AppendReply reply =
        scenario.awaitResult(
            scenario
                .cluster
                .rpc()
                .createClient(scenario.getProcess("ingest-2"))
                .call(SimulatedCluster.toEndpoint("ingest-0"), WriterMethods.APPEND, late, 1_000));
    assertThat(reply).isInstanceOf(AppendReply.Retry.class);
    scenario.workload.finishAndCheck();
  }

  @Test
  void nodeDropsItsHeldBatchesAfterLongPause() {
    History.Submission first = scenario.appendBatch("ingest-1");
    scenario.getProcess("ingest-2").pause(20 * MINUTE_MS);
    CompletableFuture<Void> resend =
        scenario.history.resendBatch(scenario.getLog("ingest-2"), first);
    scenario.simulation.advanceTime(20 * MINUTE_MS);

    assertThatThrownBy(() -> scenario.awaitResult(resend)).isInstanceOf(UnavailableException.class);
    scenario.workload.finishAndCheck();
  }

  @Test
  void slidingWindowKeepsRecentIdsThroughWarmAndColdRecoveries() {
    Simulation.runSeeds(
        10,
        simulation -> {
          Scenario sliding =
              new Scenario(
                  simulation,
                  new WriterLimits(
                      4_096, 65_536, 1_500, 10_000, WriterLimits.DEFAULT.maxIdCountPerNode()));
          for (int round = 0; round < 12; round++) {
            List<History.Submission> recent = new ArrayList<>();
            for (int i = 0; i < 250; i++) {
              recent.add(sliding.sendBatch("reader-0", 10));
              simulation.advanceTime(20);
            }
            sliding.trimToRecoveryStart();
            sliding.cluster.setWriters(
                Scenario.PARTITION, List.of("ingest-" + round % 3, "ingest-" + (round + 1) % 3));
            sliding.cluster.ingestNames().stream()
                .filter(_ -> simulation.drawBoolean(0.5))
                .forEach(sliding.cluster::startNode);
            sliding
                .getProcess(sliding.getSegment().writer())
                .pause(simulation.random().nextLong(2_000));
            sliding.awaitResult(
                Futures.collectAll(
                    recent.stream()
                        .map(submission ->
                            sliding.history.resendBatch(sliding.getLog("reader-1"), submission))
                        .toList()));
          }
          sliding.workload.finishAndCheck();
        });
  }

  @Test
  void busyPartitionNeedsOnlyTheLastThirtySecondsOfLog() {
    scenario.workload.startProducers(scenario.cluster.ingestNames(), 20);
    for (int round = 0; round < 2; round++) {
      Position earlierEnd = scenario.getWriterStatus().confirmed().position();
      scenario.simulation.advanceTime(30_000);
      assertThat(scenario.getWriterStatus().recoveryStart()).isGreaterThan(earlierEnd);
    }
    scenario.workload.stopProducers();
    scenario.trimToRecoveryStart();
    scenario.cluster.ingestNames().forEach(scenario.cluster::startNode);

    scenario.awaitResult(
        Futures.collectAll(
            scenario.history.submissions().stream()
                .map(submission ->
                    scenario.history.resendBatch(scenario.getLog("ingest-0"), submission))
                .toList()));
    scenario.workload.finishAndCheck();
  }

  @Test
  void burstOfSmallBatchesCanBeTrimmed() {
    List<History.Submission> burst = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      burst.add(scenario.sendBatch("ingest-0", 500));
      scenario.simulation.advanceTime(10);
    }

    assertThat(scenario.getWriterStatus().recoveryStart()).isGreaterThan(burst.get(200).lowestAck);
  }

  @Test
  @ExpectedFailure(bug = "K35", message = "recovery start of a full log")
  void logThatFillsBetweenTwoSnapshotsCanBeTrimmed() {
    Position recoveryStart = scenario.getWriterStatus().recoveryStart();
    History.Submission last = scenario.appendBatch("ingest-0");
    SimulatedCluster.LOG_CLUSTERS.forEach(
        name -> scenario.setFault(name, SimulatedLogCluster.Fault.FULL));
    scenario.resumeCommits();
    scenario.simulation.advanceTime(60_000);

    assertThat(
            scenario.cluster.listWriterStatuses(Scenario.PARTITION).stream()
                .map(PartitionStatus.Writing::recoveryStart)
                .findFirst()
                .orElse(recoveryStart))
        .as("recovery start of a full log")
        .isGreaterThan(last.lowestAck);
  }

  @Test
  void burstShorterThanTheSnapshotIntervalCanBeTrimmed() {
    List<History.Submission> burst = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      burst.add(scenario.sendBatch("ingest-0", 50_000));
      scenario.simulation.advanceTime(20);
    }

    assertThat(scenario.getWriterStatus().recoveryStart()).isGreaterThan(burst.get(160).lowestAck);
    scenario.trimToRecoveryStart();
    scenario.cluster.ingestNames().forEach(scenario.cluster::startNode);
    scenario.awaitResult(
        scenario.history.resendBatch(scenario.getLog("ingest-2"), burst.getFirst()));
    scenario.workload.finishAndCheck();
  }
}
