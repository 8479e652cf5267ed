package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.ReadResult;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.route.Segment;
import dev.baton.log.simulation.Impairment;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.registry.Demotion;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeCondition;
import dev.baton.node.NodeHealth;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are slow or partly cut off. Durations are in virtual time. */
class PartialFailureTest {
  private static final long FAULT_MS = 20_000;

  @ParameterizedTest
  @ValueSource(longs = {1_800, FAULT_MS})
  void writerThatIsSlowToReachTheLogIsReplacedOnce(long delayMs) {
    Scenario.runScript(scenario -> {
      runWithDelay(
          scenario,
          (source, target) -> source.equals("ingest-0") && target.equals("blue"),
          delayMs);

      assertThat(scenario.getRoute().segments())
          .map(Segment::writer)
          .containsExactly("ingest-0", "ingest-1");
      assertThat(scenario.getSegment().logCluster()).isEqualTo("blue");
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(2_000);
    });
  }

  @Test
  void logThatIsSlowForAllNodesCausesNoTakeover() {
    Scenario.runScript(scenario -> {
      runWithDelay(scenario, (_, target) -> SimulatedCluster.LOG_CLUSTERS.contains(target), 1_500);

      assertThat(scenario.getRoute().segments()).map(Segment::writer).containsOnly("ingest-0");
    });
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 1_000, 1_900, 4_500})
  void slowStandbyFencesNobody(long delayMs) {
    Scenario.runScript(scenario -> {
      runWithDelay(scenario, (source, _) -> source.equals("ingest-1"), delayMs);

      assertThat(scenario.getEpoch()).isEqualTo(1);
    });
  }

  @ParameterizedTest
  @ValueSource(longs = {200, 600})
  void writerThatWasSlowDoesNotDelayItsOwnDetection(long delayMs) {
    Scenario.runScript(scenario -> {
      runWithDelay(
          scenario,
          (source, target) -> source.equals("ingest-0") && target.startsWith("ingest-"),
          delayMs);
      long crashMs = scenario.simulation.nowMs();
      scenario.getProcess("ingest-0").crash();
      scenario.appendBatch("ingest-2");

      // A batch that a full queue refuses needs several round trips of delayMs.
      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(5_000);
      assertThat(scenario.history.submissions())
          .filteredOn(submission -> !mayFindQueueFull(scenario.history, submission.firstSentMs))
          .map(submission -> submission.ackedMs - submission.firstSentMs)
          .as("the waits without a refusal")
          .allMatch(waitMs -> waitMs < 1_600);
      assertThat(scenario.history.submissions())
          .map(submission -> submission.ackedMs - Math.max(crashMs, submission.firstSentMs))
          .as("the waits since the crash")
          .allMatch(waitMs -> waitMs < 1_300);
    });
  }

  @Test
  void cutBetweenTwoIngestNodesIsRelayedAndReported() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 200);
      scenario.network.cutLink("ingest-1", "ingest-0");
      scenario.simulation.advanceTime(10_000);

      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(1_000);
      assertThat(scenario.getEpoch()).isEqualTo(1);
      assertThat(scenario.cluster.getNode("ingest-1").health().listConditions())
          .map(NodeCondition::message)
          .containsExactly("reaches ingest-0 only through a relay");

      scenario.network.healLinks();
      scenario.simulation.advanceTime(5_000);
      assertThat(scenario.cluster.getNode("ingest-1").health().listConditions()).isEmpty();
    });
  }

  @Test
  void writerThatAnswersARelayJustBeforeTheDirectPathIsNotRelayed() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 20);
      scenario.getProcess("ingest-0").pause(550);
      scenario.network.stallLink("ingest-1", "ingest-0", 575);
      NodeHealth health = scenario.cluster.getNode("ingest-1").health();

      assertThat(scenario.simulation.advanceUntil(3_000, () -> !health.listConditions().isEmpty()))
          .isFalse();
    });
  }

  @Test
  void readerThatIsCutOffFromTheWriterStaysFresh() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("reader-0", "ingest-0");
      History.Submission submission = scenario.appendBatch("ingest-1");

      assertThat(scenario.readToTail(Checkpoint.START)).flatMap(ReadResult::batches).hasSize(1);
      assertThat(scenario.simulation.nowMs() - submission.ackedMs).isLessThan(3_000);
      assertThat(scenario.getEpoch()).isEqualTo(1);
    });
  }

  @Test
  void readerThatIsCutOffFromTheLogStaysFresh() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 200);
      // The writer keeps records in memory only for registered consumers.
      scenario.workload.consumers().forEach(consumer -> consumer.setCommitProbability(0));
      SimulatedCluster.Node reader = scenario.cluster.getNode("reader-0");
      AtomicLong freshAsOfMs = new AtomicLong();
      trackFreshness(
          reader, reader.log().openCursor(Scenario.PARTITION, Checkpoint.START), freshAsOfMs);
      scenario.simulation.advanceTime(3_000);
      scenario.network.cutLink("reader-0", "blue");

      assertThat(
              scenario.simulation.advanceUntil(
                  60_000, () -> freshAsOfMs.get() < scenario.simulation.nowMs() - 4_000))
          .as("the reader was over 4 s behind")
          .isFalse();
      scenario.network.healLinks();
    });
  }

  @Test
  void readerThatStartsWhileCutOffFromTheLogCatchesUp() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 200);
      scenario.workload.consumers().forEach(consumer -> consumer.setCommitProbability(0));
      scenario.simulation.advanceTime(3_000);
      Checkpoint start = scenario.getWriterStatus().confirmed();
      scenario.network.cutLink("reader-0", "blue");
      scenario.simulation.advanceTime(20_000);
      SimulatedCluster.Node reader = scenario.cluster.getNode("reader-0");
      AtomicLong freshAsOfMs = new AtomicLong();

      trackFreshness(reader, reader.log().openCursor(Scenario.PARTITION, start), freshAsOfMs);
      scenario.simulation.advanceTime(10_000);

      assertThat(scenario.simulation.nowMs() - freshAsOfMs.get()).isLessThan(4_000);
      scenario.network.healLinks();
    });
  }

  @Test
  void linkThatLosesPacketsIsRelayedUntilTheLossEnds() {
    Scenario.runScript(scenario -> {
      scenario.workload.startProducers(List.of("ingest-1"), 200);
      // The stalls are so short that some pings are prompt.
      for (long delayMs = 0; delayMs < FAULT_MS; delayMs += 310) {
        scenario.simulation.schedule(
            delayMs, () -> scenario.network.stallLink("ingest-1", "ingest-0", 300));
      }
      NodeHealth health = scenario.cluster.getNode("ingest-1").health();
      scenario.simulation.advanceTime(4_000);

      for (int step = 0; step < 150; step++) {
        scenario.simulation.advanceTime(100);
        assertThat(health.listConditions())
            .map(NodeCondition::message)
            .contains("reaches ingest-0 only through a relay");
      }
      scenario.simulation.advanceTime(10_000);

      assertThat(health.listConditions()).isEmpty();
      assertThat(scenario.getEpoch()).isEqualTo(1);
    });
  }

  @Test
  void demotedWriterThatCannotHandOverIsTakenOver() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("ingest-0", SimulatedMetadata.HOST);
      scenario.cluster.putEntry(Tables.DEMOTIONS, "ingest-0", new Demotion("ingest-0", "slow"));
      scenario.simulation.advanceTime(2_000);

      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-1");
    });
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 200})
  void demotedWriterIsNotFencedWhileTheMetadataIsAsSlow(long delayMs) {
    Scenario.runScript(scenario -> {
      scenario.network.addImpairment(
          Impairment.ofDelay(
              (source, _) -> source.equals("ingest-0") || source.equals(SimulatedMetadata.HOST),
              scenario.simulation.nowMs() + FAULT_MS,
              delayMs));
      scenario.cluster.putEntry(Tables.DEMOTIONS, "ingest-0", new Demotion("ingest-0", "slow"));
      scenario.cluster.setWriters(Scenario.PARTITION, List.of("ingest-1", "ingest-2"));
      scenario.workload.startProducers(List.of("ingest-2"), 200);
      scenario.simulation.advanceTime(10_000);

      assertThat(scenario.getSegment().writer()).isEqualTo("ingest-1");
      assertThat(scenario.cluster.countAcquisitions("take_over")).isZero();
    });
  }

  @Test
  void starvedNodeStaysUnreadyBetweenItsBursts() {
    Scenario.runScript(scenario -> {
      NodeHealth health = scenario.cluster.getNode("ingest-1").health();
      scenario.getProcess("ingest-1").throttleCpu(1_000, 3_000, 15_000);
      scenario.simulation.advanceTime(2_000);

      assertThat(scenario.simulation.advanceUntil(13_000, () -> health.getStatus().isReady()))
          .isFalse();
      assertThat(scenario.simulation.advanceUntil(3_000, () -> health.getStatus().isReady()))
          .isTrue();
    });
  }

  @Test
  void slowRelayIsUsedIfNoOtherPathAnswers() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink("reader-0", "ingest-0");
      scenario.network.addImpairment(
          Impairment.ofDelay((_, target) -> target.equals("ingest-0"), FAULT_MS, 200));
      scenario.appendBatch("reader-0");

      assertThat(scenario.measureMaxAckLatencyMs()).isLessThan(3_000);
    });
  }

  @Test
  void isolatedNodeWithAStaleRouteCacheFencesNobody() {
    Scenario.runScript(scenario -> {
      scenario.network.cutLink(SimulatedMetadata.WATCH_HOST, "ingest-1");
      scenario.moveTo("green");
      List.of("ingest-0", "ingest-2").forEach(node -> scenario.network.cutLink(node, "ingest-1"));
      scenario.simulation.advanceTime(FAULT_MS);

      assertThat(scenario.getEpoch()).isEqualTo(2);
    });
  }

  /** Returns whether the batches in flight at {@code timeMs} could fill the writer's queue. */
  private static boolean mayFindQueueFull(History history, long timeMs) {
    return history.submissions().stream()
            .filter(submission -> submission.firstSentMs <= timeMs && timeMs < submission.ackedMs)
            .mapToLong(submission -> BinaryFields.measureBatch(submission.batch))
            .sum()
        >= SimulatedCluster.SMALL_LIMITS.maxUnconfirmedBytes();
  }

  private static void runWithDelay(
      Scenario scenario, BiPredicate<String, String> links, long delayMs) {
    scenario.workload.startProducers(List.of("ingest-2"), 400);
    scenario.network.addImpairment(
        Impairment.ofDelay(links, scenario.simulation.nowMs() + FAULT_MS, delayMs));
    scenario.simulation.advanceTime(FAULT_MS - 1);
  }

  private static void trackFreshness(
      SimulatedCluster.Node node, PartitionCursor cursor, AtomicLong freshAsOfMs) {
    node.process()
        .onCompletion(
            cursor.readNext(),
            result -> {
              freshAsOfMs.set(node.process().toSimulationTime(result.freshAsOfMs()));
              trackFreshness(node, cursor, freshAsOfMs);
            },
            _ -> {});
  }
}
