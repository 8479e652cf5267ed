package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.LostRecordsException;
import dev.baton.log.PartitionCursor;
import dev.baton.log.PartitionedLog;
import dev.baton.log.ReadResult;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.Segment;
import dev.baton.log.simulation.SimulatedLogCluster.Fault;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever readers need of a failed log cluster is served and copied from the writers' memory. */
class RetainedCopyTest {
  @Test
  void sealedSegmentOfAClusterOnEmptyDisksIsServedAndCopied() {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      scenario.moveTo("green");
      eraseFirstSegment(scenario);

      assertThat(scenario.readToTail(Checkpoint.START)).flatMap(ReadResult::batches).hasSize(2);
      restartOnceCopiedTo(scenario, "green");
    });
  }

  @Test
  void copyIsReplacedOnTheRebuiltClusterOfItsOriginal() {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      scenario.setFault("blue", Fault.DEAD);
      scenario.waitUntil(() -> getFirstSegment(scenario).isStoredOn("green"));
      eraseFirstSegment(scenario);
      scenario.setFault("blue", Fault.NONE);
      scenario.setFault("green", Fault.DEAD);
      scenario.waitUntilOn("blue");

      restartOnceCopiedTo(scenario, "blue");
    });
  }

  @Test
  void copyIsReplacedAfterAllIngestNodesHaveRestarted() {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      scenario.setFault("blue", Fault.DEAD);
      scenario.waitUntil(() -> getFirstSegment(scenario).isStoredOn("green"));
      eraseFirstSegment(scenario);
      scenario.setFault("blue", Fault.NONE);
      scenario.simulation.advanceTime(5_000);
      scenario.cluster.ingestNames().forEach(scenario.workload::restartNode);
      scenario.simulation.advanceTime(20_000);

      scenario.setFault("green", Fault.DEAD);
      scenario.waitUntilOn("blue");

      restartOnceCopiedTo(scenario, "blue");
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gracefulStopWaitsForTheCopy(boolean isEvacuatedFirst) {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      scenario.setFault("blue", Fault.DEAD);
      if (isEvacuatedFirst) {
        scenario.waitUntilOn("green");
      }

      scenario.awaitResult(scenario.cluster.stopNode("ingest-0"));

      assertThat(getFirstSegment(scenario).copy()).isNotNull();
      restartAllNodes(scenario);
    });
  }

  @Test
  void gracefulStopNamesTheCopyThatItCannotMakeYet() {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      scenario.setFault("blue", Fault.DEAD);
      scenario.waitUntilOn("green");
      scenario.setFault("green", Fault.DEAD);

      CompletableFuture<Void> stop = scenario.cluster.stopNode("ingest-0");
      scenario.simulation.advanceTime(40_000);

      assertThat(stop).isNotDone();
      assertThat(scenario.cluster.getNode("ingest-0").health().getStatus().problems())
          .anyMatch(problem -> problem.contains("SIGKILL"));
      scenario.setFault("green", Fault.NONE);
      scenario.awaitResult(stop);
      restartAllNodes(scenario);
    });
  }

  @Test
  void wholeDeploymentStopsAfterASwitch() {
    Scenario scenario = new Scenario(new Simulation(1), SimulatedCluster.SMALL_LIMITS);
    appendUncommittedBatches(scenario);
    scenario.moveTo("green");
    SimulatedCluster.LOG_CLUSTERS.forEach(name -> scenario.setFault(name, Fault.DEAD));

    CompletableFuture<Void> stop = scenario.cluster.stopNode("ingest-0");
    scenario.simulation.advanceTime(20_000);

    assertThat(stop).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorServesAndCopiesTheRecordsOfAWriterThatIsGone(boolean isGraceful) {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      if (isGraceful) {
        scenario.awaitResult(scenario.cluster.stopNode("ingest-0"));
      } else {
        scenario.getProcess("ingest-0").crash();
      }
      scenario.appendBatch("ingest-1");
      scenario.simulation.advanceTime(2_000);
      scenario.setFault("blue", Fault.DEAD);
      scenario.waitUntilOn("green");

      assertThat(scenario.readToTail(Checkpoint.START)).flatMap(ReadResult::batches).hasSize(3);
      restartOnceCopiedTo(scenario, "green");
    });
  }

  @Test
  void deposedWriterCopiesItsSegmentUpToTheFencedEnd() {
    Scenario.runScript(scenario -> {
      appendUncommittedBatches(scenario);
      // The successor cannot load the start, as for a consumer that is far behind.
      scenario
          .cluster
          .getLogCluster("blue")
          .store()
          .setReadFilter((id, records) ->
              id.epoch() == 1
                      && RecordCodec.decodeRecord(id, records.getFirst())
                          instanceof LogRecord.Header
                  ? CompletableFuture.failedFuture(new UnavailableException("unreadable"))
                  : CompletableFuture.completedFuture(records));
      scenario.setFault("blue", Fault.MUTE);
      scenario.sendBatch("ingest-0", 100);
      scenario.simulation.advanceTime(100);
      scenario.getProcess("ingest-0").pause(5_000);
      scenario.setFault("blue", Fault.NONE);
      scenario.simulation.advanceTime(10_000);
      assertThat(scenario.getEpoch()).isGreaterThan(1);
      scenario.setFault("blue", Fault.DEAD);
      scenario.waitUntilOn("green");

      restartOnceCopiedTo(scenario, "green");
    });
  }

  @Test
  void readerWaitsForRecordsThatTheServersHaveLost() {
    Scenario scenario = new Scenario(new Simulation(1), SimulatedCluster.SMALL_LIMITS);
    scenario.resumeCommits();
    scenario.appendBatch("ingest-1");
    scenario.moveTo("green");
    scenario.simulation.advanceTime(10_000);
    scenario
        .cluster
        .getLogCluster("blue")
        .store()
        .setReadFilter(
            (_, _) -> CompletableFuture.failedFuture(new LostRecordsException("no server has it")));

    try (PartitionCursor cursor =
        scenario.getLog("reader-0").openCursor(Scenario.PARTITION, Checkpoint.START)) {
      for (int index = 0; index < 10; index++) {
        assertThat(scenario.awaitResult(cursor.readNext()).checkpoint())
            .isEqualTo(Checkpoint.START);
      }
    }
  }

  /** The replica reads at once, flushes only on request, and loses its memory with the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerKeepsWhatNoReplicaHasFlushed(boolean canFlush) {
    Scenario scenario =
        new Scenario(
            new Simulation(1), new WriterLimits(1_024, 16_384, 1_500, 600_000, 10_000, 100_000));
    PartitionedLog log = scenario.cluster.getNode("reader-0").log().createReplicaView();
    PartitionCursor cursor = log.openCursor(Scenario.PARTITION, Checkpoint.START);
    Checkpoint flushed = Checkpoint.START;
    Checkpoint read = flushed;
    cursor.setFlushedPosition(flushed.position());
    scenario.stopCommits();
    scenario.simulation.advanceTime(1_000);

    int ackCount = 0;
    for (; ackCount < 200; ackCount++) {
      History.Submission submission = scenario.sendBatch("ingest-1", 800);
      if (!scenario.simulation.advanceUntil(1_000, submission::isAcked)) {
        break;
      }
      while (read.position().compareTo(submission.lowestAck) <= 0) {
        read = scenario.awaitResult(cursor.readNext()).checkpoint();
      }
      if (ackCount == 0 || (canFlush && cursor.isFlushRequested())) {
        flushed = read;
        cursor.setFlushedPosition(flushed.position());
      }
    }
    cursor.close();
    scenario.setFault("blue", Fault.DEAD);
    scenario.waitUntilOn("green");

    assertThat(scenario.readToTail(flushed).getLast().checkpoint().sequence())
        .isGreaterThanOrEqualTo(read.sequence());
    assertThat(ackCount == 200).as("whether all batches were acked").isEqualTo(canFlush);
  }

  @Test
  @ExpectedFailure(bug = "K28", message = "whether the partition acks again")
  void partitionContinuesAfterItsWriterWasLostWithItsLogCluster() {
    Scenario scenario = new Scenario(new Simulation(1), SimulatedCluster.SMALL_LIMITS);
    scenario.appendBatch("ingest-1");
    scenario.setFault("blue", Fault.DEAD);
    scenario.getProcess("ingest-0").crash();
    scenario.simulation.advanceTime(30_000);

    History.Submission submission = scenario.sendBatch("ingest-1", 100);

    assertThat(scenario.simulation.advanceUntil(5_000, submission::isAcked))
        .as("whether the partition acks again")
        .isTrue();
  }

  /** Appends two batches, the second in fragments, for a consumer that has committed nothing. */
  private static void appendUncommittedBatches(Scenario scenario) {
    ConsumerProgress stopped =
        new ConsumerProgress(
            ConsumerProgress.Kind.USER,
            "stopped",
            Map.of(Scenario.PARTITION, new PartitionProgress(Checkpoint.START, List.of())));
    scenario.cluster.putEntry(Tables.CONSUMERS, stopped.key(), stopped);
    scenario.stopCommits();
    scenario.appendBatch("ingest-1");
    scenario.waitUntil(scenario.sendBatch("ingest-1", 3_000)::isAcked);
  }

  private static void eraseFirstSegment(Scenario scenario) {
    scenario.cluster.getLogCluster("blue").store().deleteSegment(getFirstSegment(scenario).id());
  }

  private static void restartOnceCopiedTo(Scenario scenario, String logCluster) {
    scenario.waitUntil(() ->
        scenario.getRoute().segments().stream()
            .filter(segment ->
                segment.equals(getFirstSegment(scenario))
                    || !segment.logCluster().equals(logCluster))
            .map(Segment::copy)
            .allMatch(copy -> copy != null && copy.logCluster().equals(logCluster)));
    restartAllNodes(scenario);
  }

  /** The checks at the end of the script then need the copies. */
  private static void restartAllNodes(Scenario scenario) {
    // A takeover without a standby needs a snapshot on the present log cluster.
    scenario.simulation.advanceTime(5_000);
    scenario.cluster.listNodeNames().forEach(scenario.workload::restartNode);
    scenario.resumeCommits();
  }

  private static Segment getFirstSegment(Scenario scenario) {
    return scenario.getRoute().segments().getFirst();
  }
}
