package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.log.LogMismatchException;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.route.Guard;
import dev.baton.log.route.Segment;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Kinds of fault that users reported in other log systems, replayed against Baton's log. */
class PublicReportsTest {
  /** BookKeeper issue 2614. The pause moves the stale append to before or after the fence. */
  @Test
  void staleAppendIsInsideTheSealedRangeOrNotAckedThere() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-0").pause(scenario.simulation.random().nextLong(800, 1_300));
      scenario.network.cutLink("ingest-0", "ingest-1");
      History.Submission stale = scenario.sendBatch("ingest-0", 100);
      scenario.waitUntil(() -> scenario.getEpoch() > 1);
      scenario.network.healLinks();
      scenario.simulation.advanceTime(6_000);
      Position sealedEnd = scenario.getRoute().segments().getFirst().end().position();
      assertThat(
              !stale.isAcked()
                  || stale.lowestAck.epoch() > 1
                  || stale.lowestAck.compareTo(sealedEnd) < 0)
          .isTrue();
    });
  }

  /** Pulsar issue 20094. */
  @Test
  void writerThatResumesAfterItsSegmentWasDeletedAppendsInTheCurrentEpoch() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-0").pause(4_800);
      scenario.network.cutLink(SimulatedMetadata.WATCH_HOST, "ingest-0");
      History.Submission held = scenario.sendBatch("ingest-0", 100);
      scenario.appendBatch("ingest-1");
      scenario.moveTo("green");
      scenario.simulation.advanceTime(300);
      scenario.trimToRecoveryStart();
      assertThat(scenario.cluster.getLogCluster("blue").store().listSegments().join()).isEmpty();
      scenario.waitUntil(held::isAcked);
      assertThat(held.lowestAck.epoch()).isEqualTo(3);
    });
  }

  /** Pravega issue 2470. */
  @Test
  void pipelinedBatchesKeepTheirOrderThroughSealsWithLostReplies() {
    Scenario.runScript(scenario -> {
      for (int i = 0; i < 1_000; i++) {
        scenario.simulation.schedule(5L * i, () -> scenario.sendBatch("reader-1", 10));
      }
      for (String target : List.of("green", "blue", "green", "blue")) {
        scenario.moveTo(target);
      }
      scenario.runOnPending(() -> scenario.network.cutLink("blue", "ingest-0"));
      assertThatThrownBy(() -> scenario.moveTo("green")).isInstanceOf(UnavailableException.class);
      scenario.simulation.advanceTime(5_000);
      assertThat(listBatchIds(scenario.readToTail(Checkpoint.START)))
          .isEqualTo(listSentIds(scenario));
    });
  }

  /** Pravega issue 919. */
  @Test
  void standbyCompletesHandoffWhoseWriterDiedAfterTheMarker() {
    Scenario.runScript(scenario -> {
      scenario.runOnPending(() -> scenario.network.cutLink("blue", "ingest-0"));
      scenario.cluster.sendHandoff(Scenario.PARTITION, "green", List.of());
      scenario.simulation.advanceTime(100);
      scenario.getProcess("ingest-0").crash();
      scenario.appendBatch("ingest-2");
      assertThat(scenario.getRoute().segments())
          .map(Segment::logCluster)
          .containsExactly("blue", "green", "green");
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_600);
    });
  }

  /** Pulsar pull request 20928. */
  @Test
  void readersCrossEmptyEpochs() {
    Scenario.runScript(scenario -> {
      List.of("green", "blue", "green").forEach(scenario::moveTo);
      scenario.appendBatch("ingest-1");
      scenario.waitUntil(() ->
          scenario.workload.consumers().stream().allMatch(consumer -> consumer.batchCount() == 1));
      assertThat(scenario.readToTail(Checkpoint.START))
          .flatMap(ReadResult::boundaries)
          .containsExactly(
              new EpochBoundary(1, 0, 0), new EpochBoundary(2, 0, 0), new EpochBoundary(3, 0, 0));
    });
  }

  /** Jepsen's report on Kafka's delayed transaction control messages. */
  @Test
  void commandOfEarlierAttemptHasNoEffect() {
    Scenario.runScript(scenario -> {
      Table<String> attempts = new Table<>("attempts", String.class, 0);
      Guard first =
          new Guard(
              attempts.name(), "switch", scenario.cluster.putEntry(attempts, "switch", "first"));
      Guard second =
          new Guard(
              attempts.name(), "switch", scenario.cluster.putEntry(attempts, "switch", "second"));
      CompletableFuture<Integer> current =
          scenario.cluster.sendHandoff(Scenario.PARTITION, "green", List.of(second));
      CompletableFuture<Integer> late =
          scenario.cluster.sendHandoff(Scenario.PARTITION, "blue", List.of(first));
      assertThatThrownBy(() -> scenario.awaitResult(late)).isInstanceOf(ConflictException.class);
      assertThat(scenario.awaitResult(current)).isEqualTo(2);
      assertThat(scenario.getRoute().segments())
          .map(Segment::logCluster)
          .containsExactly("blue", "green");
    });
  }

  /** KAFKA-12468. */
  @Test
  void readerOneMinuteBehindResumesExactlyDuringHandoff() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 1_000);
      scenario.simulation.advanceTime(5_000);
      List<ReadResult> results = scenario.readToTail(Checkpoint.START);
      Checkpoint checkpoint = results.getLast().checkpoint();
      scenario.simulation.advanceTime(60_000);
      scenario.measureMaxAckLatencyMs();
      scenario.cluster.trimPartition(Scenario.PARTITION, checkpoint.position());
      scenario.cluster.sendHandoff(Scenario.PARTITION, "green", List.of());
      results.addAll(scenario.readToTail(checkpoint));
      assertThat(listBatchIds(results)).isEqualTo(listSentIds(scenario));
    });
  }

  /** Druid issue 11658. */
  @Test
  void checkpointOfAnotherLogIsHardError() {
    Scenario.runScript(scenario -> {
      scenario.appendBatch("ingest-1");
      scenario.moveTo("green");
      scenario.appendBatch("ingest-1");
      for (Position position :
          List.of(
              new Position(1, 1),
              new Position(1, 9_999),
              new Position(2, 1),
              new Position(2, 9_999),
              new Position(7, 0))) {
        assertThatThrownBy(() -> scenario.readToTail(new Checkpoint(position, 5, 42)))
            .isInstanceOf(LogMismatchException.class)
            .hasMessageContainingAll("position " + position, "different");
      }
    });
  }

  /** Pinot pull request 12608. */
  @Test
  void trimmedCheckpointIsHardError() {
    Scenario.runScript(scenario -> {
      Position stored = scenario.appendBatch("ingest-1").lowestAck;
      scenario.waitUntil(() -> scenario.getWriterStatus().recoveryStart().compareTo(stored) > 0);
      scenario.trimToRecoveryStart();
      assertThatThrownBy(() -> scenario.readToTail(Checkpoint.START))
          .isInstanceOf(LogMismatchException.class);
    });
  }

  /** Mimir pull request 16493. */
  @Test
  void everyCheckpointAroundEpochsOfZeroOneAndTwoBatchesResumesExactly() {
    Scenario.runScript(scenario -> {
      for (int batchCount = 0; batchCount <= 2; batchCount++) {
        for (int i = 0; i < batchCount; i++) {
          scenario.appendBatch("ingest-1");
        }
        scenario.moveTo(batchCount % 2 == 0 ? "green" : "blue");
      }
      List<BatchId> remaining = new ArrayList<>(listSentIds(scenario));
      for (ReadResult result : scenario.readToTail(Checkpoint.START)) {
        remaining.removeAll(listBatchIds(List.of(result)));
        assertThat(listBatchIds(scenario.readToTail(result.checkpoint()))).isEqualTo(remaining);
      }
      assertThat(remaining).isEmpty();
    });
  }

  /** Pinot issue 17962. */
  @Test
  void newReaderOfQuietPartitionIsFreshAtOnce() {
    Scenario.runScript(scenario -> {
      scenario.appendBatch("ingest-1");
      scenario.moveTo("green");
      Checkpoint end = scenario.readToTail(Checkpoint.START).getLast().checkpoint();
      scenario.simulation.advanceTime(10_000);
      SimulatedCluster.Node replica = scenario.cluster.startNode("replica");
      ReadResult first =
          scenario.awaitResult(replica.log().openCursor(Scenario.PARTITION, end).readNext());
      assertThat(replica.process().monotonicMs() - first.freshAsOfMs()).isLessThan(1_200);
    });
  }

  /** otelite issue 254. */
  @Test
  void resendThroughAnotherNodeAfterLostReplyAndSwitchIsStoredOnce() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("ingest-0", "reader-1");
      History.Submission submission = scenario.sendBatch("reader-1", 100);
      scenario.simulation.advanceTime(100);
      scenario.moveTo("green");
      assertThat(submission.isAcked()).isFalse();
      scenario.awaitResult(scenario.history.resendBatch(scenario.getLog("ingest-2"), submission));
      assertThat(listBatchIds(scenario.readToTail(Checkpoint.START)))
          .containsExactly(submission.batch.id());
    });
  }

  private static List<BatchId> listBatchIds(List<ReadResult> results) {
    return results.stream()
        .flatMap(result -> result.batches().stream())
        .map(logged -> logged.batch().id())
        .toList();
  }

  private static List<BatchId> listSentIds(Scenario scenario) {
    return scenario.history.submissions().stream()
        .map(submission -> submission.batch.id())
        .toList();
  }
}
