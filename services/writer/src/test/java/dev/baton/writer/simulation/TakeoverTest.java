package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.Headroom;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failure detection and recovery. Durations are in virtual time. */
class TakeoverTest {
  @Test
  void frozenWriterIsReplacedAndFoundWhileRouteCachesLag() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(Workload.READER_NAMES, 200);
      scenario
          .cluster
          .listNodeNames()
          .forEach(node -> scenario.network.cutLink(SimulatedMetadata.WATCH_HOST, node));
      scenario.getProcess("ingest-0").pause(20_000);
      scenario.simulation.advanceTime(4_000);
      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-1");
      assertThat(scenario.getEpoch()).isEqualTo(2);
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_600);
      assertThat(scenario.readToTail(Checkpoint.START).getLast().checkpoint().position().epoch())
          .isEqualTo(2);
    });
  }

  @Test
  void secondStandbyTakesOverWhenTheFirstIsDead() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-0").crash();
      scenario.getProcess("ingest-1").crash();
      scenario.appendBatch("ingest-2");
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(3_000);
    });
  }

  @Test
  void secondStandbyDoesNotCompeteAfterAnElection() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-0").crash();
      scenario
          .cluster
          .ingestNames()
          .forEach(node -> scenario.network.cutLink(node, SimulatedMetadata.HOST));
      scenario.simulation.advanceTime(4_000);
      scenario.network.healLinks();
      scenario.simulation.advanceTime(10_000);
      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-1");
      assertThat(scenario.cluster.getLogCluster("blue").store().listSegments().join()).hasSize(2);
    });
  }

  @Test
  void secondStandbyWaitsLongerForALiveOneButNotForEver() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("ingest-1", SimulatedMetadata.HOST);
      scenario.getProcess("ingest-0").crash();

      scenario.simulation.advanceTime(5_000);
      assertThat(scenario.getEpoch()).isEqualTo(1);

      scenario.simulation.advanceTime(2_000);
      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-2");
    });
  }

  @Test
  void restartedNodeTakesOverFromItsEarlierIncarnation() {
    Scenario.runScript(scenario -> {
      History.Submission earlier = scenario.appendBatch("ingest-1");
      scenario.cluster.startNode("ingest-0");
      scenario.awaitResult(scenario.history.resendBatch(scenario.getLog("ingest-2"), earlier));
      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-0");
      assertThat(scenario.getEpoch()).isEqualTo(2);
    });
  }

  @Test
  void pausedNodesSuspectNobodyWhenTheyResume() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-1").pause(30_000);
      scenario.simulation.advanceTime(35_000);
      scenario.cluster.listNodeNames().forEach(node -> scenario.getProcess(node).pause(1_900));
      scenario.simulation.advanceTime(10_000);
      assertThat(scenario.getEpoch()).isEqualTo(1);
    });
  }

  @Test
  void pauseOfAllNodesCountsNeitherAgainstTheWriterNorAgainstItsLogCluster() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(Workload.READER_NAMES, 50);
      scenario.simulation.advanceTime(1_000);
      scenario.network.stallLink("blue", "ingest-0", 200);
      scenario.simulation.advanceTime(150);
      scenario.cluster.ingestNames().forEach(node -> scenario.getProcess(node).pause(30_000));
      scenario.simulation.advanceTime(29_900);
      // The writer needs the metadata before it acks again.
      scenario.network.stallLink(SimulatedMetadata.HOST, "ingest-0", 1_700);
      scenario.simulation.advanceTime(10_000);

      assertThat(scenario.getRoute().segments())
          .allMatch(segment -> segment.writer().equals("ingest-0"))
          .allMatch(segment -> segment.logCluster().equals("blue"));
    });
  }

  @Test
  void standbyThatHasJustResumedReplacesAWriterThatItHeardAgain() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-1").pause(30_000);
      scenario.simulation.advanceTime(31_000);
      scenario.getProcess("ingest-0").crash();

      scenario.appendBatch("ingest-2");

      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_600);
    });
  }

  @Test
  void resumedNodeThatBecomesFirstStandbyOfADeadWriterReplacesIt() {
    Scenario.runScript(scenario -> {
      scenario.getProcess("ingest-1").pause(30_000);
      scenario.cluster.setWriters(Scenario.PARTITION, List.of("ingest-0", "ingest-2"));
      scenario.simulation.advanceTime(31_000);
      scenario.getProcess("ingest-0").crash();
      scenario.sendBatch("ingest-2", 100);
      scenario.simulation.advanceTime(700);

      scenario.cluster.setWriters(Scenario.PARTITION, scenario.cluster.ingestNames());

      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(3_800);
    });
  }

  @ParameterizedTest
  @CsvSource({"230, 250", "448, 450"})
  void starvedNodesWaitLongerButStillReplaceDeadWriter(long pauseMs, long periodMs) {
    Scenario.runScript(scenario -> {
      for (long delayMs = 0; delayMs < 40_000; delayMs += periodMs) {
        scenario.simulation.schedule(
            delayMs,
            () ->
                scenario
                    .cluster
                    .ingestNames()
                    .forEach(node -> scenario.getProcess(node).pause(pauseMs)));
      }
      scenario.simulation.advanceTime(10_000);
      scenario.getProcess("ingest-0").pause(4_000);
      scenario.simulation.advanceTime(6_000);
      assertThat(scenario.getRoute().segments()).map(Segment::writer).containsOnly("ingest-0");

      scenario.getProcess("ingest-0").crash();
      scenario.waitUntil(() -> scenario.getSegment().writer().equals("ingest-1"));
    });
  }

  @Test
  void nodeThatReturnsFromIsolationFencesNobody() {
    Scenario.runScript(scenario -> {
      List.of("ingest-0", "ingest-2", "blue", SimulatedMetadata.HOST)
          .forEach(host -> scenario.network.cutLink("ingest-1", host));
      scenario.simulation.advanceTime(10_000);
      scenario.network.healLinks();
      scenario.network.cutLink("ingest-1", "ingest-0");
      scenario.simulation.advanceTime(15_000);
      assertThat(scenario.getEpoch()).isEqualTo(1);
    });
  }

  @Test
  void nodeThatReturnsFromAShortCutFencesNobody() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 2, SimulatedCluster.SMALL_LIMITS);
          simulation.advanceTime(2_000);

          cluster.network().stallLink("ingest-2", SimulatedMetadata.HOST, 3_000);
          cluster.network().stallLink("ingest-2", "ingest-0", 4_500);
          cluster.network().stallLink("ingest-2", "ingest-1", 6_000);
          simulation.advanceTime(15_000);

          assertThat(cluster.getTable(Tables.ROUTES).listValues())
              .map(route -> route.currentSegment().id().epoch())
              .containsExactly(1, 1);
        });
  }

  @Test
  void removalOfAnOldSegmentDoesNotRestartATakeover() {
    Scenario.runScript(scenario -> {
      scenario.moveTo("green");
      scenario.waitUntil(() ->
          scenario.getWriterStatus().recoveryStart().epoch() == 2
              && scenario.workload.consumers().stream()
                  .allMatch(consumer -> consumer.committedCheckpoint().position().epoch() == 2));
      SegmentStore green = scenario.cluster.getLogCluster("green").store();
      scenario.getProcess("ingest-0").crash();
      for (int elapsedMs = 0;
          elapsedMs < 5_000 && green.listSegments().join().size() == 1;
          elapsedMs++) {
        scenario.simulation.advanceTime(1);
      }
      assertThat(scenario.getEpoch()).isEqualTo(2);

      scenario.cluster.trimPartition(Scenario.PARTITION, new Position(2, 0));
      scenario.waitUntil(() -> scenario.getEpoch() == 3);

      assertThat(scenario.getRoute().segments())
          .map(Segment::id)
          .hasSameElementsAs(green.listSegments().join());
    });
  }

  @Test
  void lateHeartbeatsAfterPauseOfAllNodesCauseNoTakeover() {
    Scenario.runScript(scenario -> {
      scenario
          .cluster
          .ingestNames()
          .forEach(
              node -> scenario.getProcess(node).pause(node.equals("ingest-0") ? 35_000 : 30_000));
      scenario.simulation.advanceTime(45_000);
      assertThat(scenario.getRoute().segments()).map(Segment::writer).containsOnly("ingest-0");
    });
  }

  @Test
  void appendAgeExcludesTheWritersLongerPause() {
    Scenario.runScript(scenario -> {
      scenario.setFault("blue", SimulatedLogCluster.Fault.FROZEN);
      scenario.sendBatch("ingest-0", 100);
      scenario.simulation.advanceTime(50);
      scenario
          .cluster
          .ingestNames()
          .forEach(
              node -> scenario.getProcess(node).pause(node.equals("ingest-0") ? 35_000 : 30_000));
      scenario.simulation.advanceTime(29_000);
      scenario.setFault("blue", SimulatedLogCluster.Fault.NONE);
      scenario.simulation.advanceTime(5_900);
      // The writer answers heartbeats before it has reopened its segment.
      scenario.network.stallLink("ingest-0", "blue", 600);
      scenario.simulation.advanceTime(10_000);
      assertThat(scenario.getRoute().segments()).map(Segment::writer).containsOnly("ingest-0");
    });
  }

  @Test
  void saturatedWriterThatStallsAndThenStopsIsReplacedWithinTheBound() {
    Scenario.runScript(scenario -> {
      reportSaturation(scenario);
      scenario.network.cutLink("ingest-0", "blue");
      scenario.network.cutLink("ingest-0", "green");
      scenario.simulation.schedule(2_900, () -> scenario.getProcess("ingest-0").pause(5_000));
      scenario.appendBatch("ingest-1");
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(4_000);
    });
  }

  @Test
  void separatePausesOfASaturatedWriterDoNotAddUp() {
    Scenario.runScript(scenario -> {
      reportSaturation(scenario);
      for (long pauseMs : List.of(700L, 1_700L)) {
        scenario.getProcess("ingest-0").pause(pauseMs);
        scenario.simulation.advanceTime(pauseMs + 400);
      }
      scenario.simulation.advanceTime(2_000);
      assertThat(scenario.getRoute().segments()).map(Segment::writer).containsOnly("ingest-0");
    });
  }

  @Test
  void standbyDoesNotWaitForOneThatJoinedAfterTheWriterFroze() {
    Scenario.runScript(scenario -> {
      scenario.cluster.setWriters(Scenario.PARTITION, List.of("ingest-0", "ingest-2"));
      scenario.simulation.advanceTime(3_000);
      scenario.getProcess("ingest-0").pause(10_000);
      scenario.sendBatch("ingest-2", 100);
      scenario.simulation.advanceTime(600);

      scenario.cluster.setWriters(Scenario.PARTITION, scenario.cluster.ingestNames());

      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_600);
    });
  }

  @Test
  void standbyDoesNotWaitForOneInTheWritersZone() {
    Scenario.runScript(scenario -> {
      scenario.cluster.putEntry(
          Tables.NODES,
          "ingest-1",
          new NodeInfo(
              "ingest-1",
              Role.INGEST,
              "ingest-0",
              SimulatedCluster.toEndpoint("ingest-1"),
              "",
              null));
      scenario.getProcess("ingest-0").crash();
      scenario.getProcess("ingest-1").crash();
      scenario.appendBatch("ingest-2");
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_600);
    });
  }

  @Test
  void oneWayCutBetweenIngestNodesCausesOneTakeoverOnly() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("ingest-0", "ingest-1");
      scenario.network.cutLink("ingest-0", "ingest-2");
      scenario.waitUntil(() -> !scenario.getSegment().writer().equals("ingest-0"));
      int epoch = scenario.getEpoch();
      scenario.simulation.advanceTime(60_000);
      assertThat(scenario.getEpoch()).isEqualTo(epoch);
    });
  }

  @Test
  void unfinishedFragmentedBatchNeverCounts() {
    Scenario.runScript(scenario -> {
      History.Submission large = scenario.sendBatch("ingest-0", 100_000);
      scenario.simulation.advanceTime(30);
      scenario.getProcess("ingest-0").crash();
      scenario.waitUntil(() -> scenario.getEpoch() == 2);
      assertThat(scenario.readToTail(Checkpoint.START)).flatMap(ReadResult::batches).isEmpty();

      scenario.awaitResult(scenario.history.resendBatch(scenario.getLog("ingest-2"), large));
      assertThat(scenario.readToTail(Checkpoint.START)).flatMap(ReadResult::batches).hasSize(1);
    });
  }

  @Test
  void readerWithoutWriterTakesNoEndFromTheLog() {
    Scenario.runScript(scenario -> {
      scenario.cluster.ingestNames().forEach(node -> scenario.network.cutLink("reader-0", node));
      scenario.appendBatch("ingest-1");
      PartitionCursor cursor =
          scenario.getLog("reader-0").openCursor(Scenario.PARTITION, Checkpoint.START);
      List<ReadResult> results =
          IntStream.range(0, 10).mapToObj(_ -> scenario.awaitResult(cursor.readNext())).toList();
      assertThat(results).flatMap(ReadResult::batches).isEmpty();
      assertThat(results.getLast().freshAsOfMs()).isEqualTo(ReadResult.NEVER_FRESH);
    });
  }

  private static void reportSaturation(Scenario scenario) {
    for (String node : scenario.cluster.ingestNames()) {
      scenario.cluster.getNode(node).health().setHeadroom(new Headroom(4, 5, 80, 30));
    }
    scenario.simulation.advanceTime(3_000);
  }
}
