package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.LostRecordsException;
import dev.baton.log.PartitionCursor;
import dev.baton.log.PartitionedLog;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.map.FencedLog;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.simulation.SimulatedLogCluster.Fault;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.Abandonment;
import dev.baton.log.write.IdRemoval;
import dev.baton.log.write.WriterLimits;
import dev.baton.logclient.RemotePartitionedLog;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continuing a partition whose writer was lost with its log cluster. */
class AbandonmentTest {
  private static final long RESUME_SEQUENCE = 1_000;

  @Test
  void readersGetAGapAndOnlyALostBatchIsStoredAgain() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          appendBatch(simulation, log, 1);
          Checkpoint surviving =
              readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
          appendBatch(simulation, log, 2);
          cluster.getLogCluster("blue").setFault(Fault.DEAD);
          cluster.getNode("ingest-0").process().crash();
          simulation.advanceTime(20_000);
          assertThat(cluster.getCurrentSegment(0).id().epoch()).isEqualTo(1);

          cluster
              .rpc()
              .createClient(cluster.getNode("client").process())
              .call(
                  SimulatedCluster.toEndpoint("ingest-1"),
                  AbandonMethods.ABANDON,
                  new Abandonment(
                      cluster.getCurrentSegment(0).id(),
                      1,
                      RESUME_SEQUENCE,
                      "green",
                      2,
                      null,
                      null),
                  5_000);
          assertThat(
                  simulation.advanceUntil(
                      5_000, () -> cluster.getCurrentSegment(0).id().epoch() > 1))
              .isTrue();
          simulation.advanceTime(1_000);
          if (simulation.drawBoolean(0.5)) {
            cluster.getNode("ingest-1").process().crash();
          }
          List.of(1, 2, 3).forEach(number -> appendBatch(simulation, log, number));

          for (Checkpoint from : List.of(Checkpoint.START, surviving)) {
            List<ReadResult> results = readUntil(simulation, log, from, RESUME_SEQUENCE + 2);
            assertThat(results.stream().map(ReadResult::gap).filter(Objects::nonNull))
                .containsExactly(new SequenceRange(from.sequence(), RESUME_SEQUENCE));
            assertThat(results)
                .flatMap(ReadResult::batches)
                .map(logged -> logged.batch().id().low())
                .containsExactly(2L, 3L);
          }
        });
  }

  /** The standby may have restarted, and then knows the surviving batch only from the log. */
  @Test
  void readersGetTheIntactPrefixAndThenAGap() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          appendBatch(simulation, log, 1);
          Checkpoint intactEnd =
              readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
          appendBatch(simulation, log, 2);
          Checkpoint ahead = readUntil(simulation, log, intactEnd, 2).getLast().checkpoint();
          cluster
              .getLogCluster("blue")
              .store()
              .setReadFilter((_, records) ->
                  records.getLast().offset() < intactEnd.position().offset()
                      ? CompletableFuture.completedFuture(records)
                      : CompletableFuture.failedFuture(
                          new LostRecordsException("no server has it")));
          cluster.getNode("ingest-0").process().crash();
          if (simulation.drawBoolean(0.5)) {
            cluster.startNode("ingest-1");
          }
          simulation.advanceTime(10_000);

          CompletableFuture<Integer> epoch =
              cluster
                  .rpc()
                  .createClient(cluster.getNode("client").process())
                  .call(
                      SimulatedCluster.toEndpoint("ingest-1"),
                      AbandonMethods.ABANDON,
                      new Abandonment(
                          cluster.getCurrentSegment(0).id(),
                          1,
                          RESUME_SEQUENCE,
                          "green",
                          2,
                          null,
                          null,
                          intactEnd,
                          null,
                          null),
                      5_000);
          simulation.advanceUntil(5_000, epoch::isDone);
          assertThat(epoch).isCompleted();
          List.of(1, 2, 3).forEach(number -> appendBatch(simulation, log, number));

          List<ReadResult> results =
              readUntil(simulation, log, Checkpoint.START, RESUME_SEQUENCE + 2);
          assertThat(results.stream().map(ReadResult::gap).filter(Objects::nonNull))
              .containsExactly(new SequenceRange(1, RESUME_SEQUENCE));
          assertThat(results)
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .containsExactly(1L, 2L, 3L);
          assertThat(
                  readUntil(simulation, log, ahead, RESUME_SEQUENCE + 2).stream()
                      .map(ReadResult::gap)
                      .filter(Objects::nonNull))
              .containsExactly(new SequenceRange(2, RESUME_SEQUENCE));
        });
  }

  /** The writer loses the controllers after it has recorded the pending successor. */
  @Test
  void readersGetWhatWasAckedInAPendingSuccessor() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          appendBatch(simulation, log, 1);
          Route before = cluster.findRoute(0).orElseThrow();
          cluster.sendHandoff(0, "green", List.of());
          simulation.advanceTime(2_000);
          appendBatch(simulation, log, 2);
          Segment successor = cluster.getCurrentSegment(0);
          cluster.getLogCluster("blue").setFault(Fault.DEAD);
          cluster.listNodeNames().forEach(name -> cluster.getNode(name).process().crash());
          cluster.putEntry(Tables.ROUTES, "0", before.withPending(successor));
          cluster.listNodeNames().forEach(cluster::startNode);
          simulation.advanceTime(10_000);
          List<Checkpoint> prefixes = listPrefixes(cluster, successor);

          sendAbandonment(
              cluster,
              new Abandonment(
                  before.currentSegment().id(),
                  2,
                  RESUME_SEQUENCE,
                  "green",
                  3,
                  List.of(new SequenceRange(0, 1), new SequenceRange(2, Long.MAX_VALUE)),
                  null,
                  prefixes.getLast(),
                  prefixes.getFirst(),
                  null));
          PartitionedLog restartedLog = cluster.getNode("client").log();
          List.of(1, 2, 3).forEach(number -> appendBatch(simulation, restartedLog, number));

          List<ReadResult> results =
              readUntil(simulation, restartedLog, Checkpoint.START, RESUME_SEQUENCE + 2);
          assertThat(results.stream().map(ReadResult::gap).filter(Objects::nonNull))
              .containsExactly(new SequenceRange(0, 1), new SequenceRange(2, RESUME_SEQUENCE));
          assertThat(results)
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .containsExactly(2L, 1L, 3L);
        });
  }

  /** Batch 1 is intact in the first segment, 2 is lost, and 3 is in the pending successor. */
  @Test
  void readersGetTheIntactPrefixBeforeAPendingSuccessorOnTheSameCluster() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          appendBatch(simulation, log, 1);
          Checkpoint ownEnd =
              readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
          appendBatch(simulation, log, 2);
          Route before = cluster.findRoute(0).orElseThrow();
          Segment first = before.currentSegment();
          assertThat(simulation.advanceUntil(20_000, cluster.stopNode("ingest-0")::isDone))
              .isTrue();
          simulation.advanceTime(2_000);
          appendBatch(simulation, log, 3);
          Segment successor = cluster.getCurrentSegment(0);
          cluster.listNodeNames().forEach(name -> cluster.getNode(name).process().crash());
          List<Checkpoint> prefixes = listPrefixes(cluster, successor);
          cluster
              .getLogCluster("blue")
              .store()
              .setReadFilter((id, records) ->
                  id.equals(first.id()) && records.getLast().offset() >= ownEnd.position().offset()
                      ? CompletableFuture.failedFuture(new LostRecordsException("no server has it"))
                      : CompletableFuture.completedFuture(records));
          cluster.putEntry(Tables.ROUTES, "0", before.withPending(successor));
          cluster.listNodeNames().forEach(cluster::startNode);
          simulation.advanceTime(10_000);
          boolean keepsSuccessor = simulation.drawBoolean(0.5);
          Checkpoint gapEnd =
              new Checkpoint(
                  new Position(first.id().epoch(), SegmentState.Abandoned.UNKNOWN_OFFSET),
                  prefixes.getFirst().sequence(),
                  prefixes.getFirst().checksum());
          Segment abandoned =
              first.withState(
                  new SegmentState.Abandoned(
                      gapEnd, List.of(new LostRange(ownEnd.position().offset(), 1, gapEnd))));

          sendAbandonment(
              cluster,
              new Abandonment(
                  first.id(),
                  keepsSuccessor ? 3 : 1,
                  RESUME_SEQUENCE,
                  "green",
                  null,
                  List.of(
                      new SequenceRange(1, 2),
                      new SequenceRange(keepsSuccessor ? 3 : 2, Long.MAX_VALUE)),
                  null,
                  keepsSuccessor ? prefixes.getLast() : ownEnd,
                  keepsSuccessor ? prefixes.getFirst() : null,
                  new Abandonment.Predecessors(
                      keepsSuccessor ? List.of(abandoned) : List.of(),
                      Checkpoint.START.position())));
          PartitionedLog restartedLog = cluster.getNode("client").log();
          List.of(1, 2, 3, 4).forEach(number -> appendBatch(simulation, restartedLog, number));

          List<ReadResult> results =
              readUntil(
                  simulation,
                  restartedLog,
                  Checkpoint.START,
                  RESUME_SEQUENCE + (keepsSuccessor ? 2 : 3));
          assertThat(results.stream().map(ReadResult::gap).filter(Objects::nonNull).toList())
              .isEqualTo(
                  keepsSuccessor
                      ? List.of(new SequenceRange(1, 2), new SequenceRange(3, RESUME_SEQUENCE))
                      : List.of(new SequenceRange(1, RESUME_SEQUENCE)));
          assertThat(results)
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .isEqualTo(keepsSuccessor ? List.of(1L, 3L, 2L, 4L) : List.of(1L, 2L, 3L, 4L));
        });
  }

  /**
   * The writer is lost before the successor has a whole snapshot. A replica has the earlier
   * batches, and only the standby has their IDs. It has not heard of the successor's batch.
   */
  @Test
  void standbyThatLagsBehindTheIntactRecordsKeepsItsBatchIds() {
    int batchCount = 2_500;
    long endSequence = 2L * batchCount + 1;
    long resumeSequence = endSequence + RESUME_SEQUENCE;
    Simulation.runSeeds(
        5,
        simulation -> {
          SimulatedCluster cluster = new SimulatedCluster(simulation, 3, 1, WriterLimits.DEFAULT);
          PartitionedLog writerLog = cluster.getNode("ingest-0").log();
          appendBatches(simulation, writerLog, 0, batchCount);
          simulation.advanceTime(2_000);
          Route before = cluster.findRoute(0).orElseThrow();
          cluster.sendHandoff(0, "green", List.of());
          assertThat(
                  simulation.advanceUntil(
                      2_000, () -> cluster.getCurrentSegment(0).id().epoch() > 1))
              .isTrue();
          Segment successor = cluster.getCurrentSegment(0);
          List.of("ingest-1", "ingest-2")
              .forEach(peer -> cluster.network().cutLink(peer, "ingest-0"));
          assertThat(simulation.advanceUntil(500, sendBatch(writerLog, batchCount)::isDone))
              .isTrue();
          cluster.getNode("ingest-0").process().crash();
          cluster.getLogCluster("blue").setFault(Fault.DEAD);
          cluster.putEntry(Tables.ROUTES, "0", before.withPending(successor));
          simulation.advanceTime(10_000);
          List<Checkpoint> prefixes = listPrefixes(cluster, successor);

          sendAbandonment(
              cluster,
              new Abandonment(
                  before.currentSegment().id(),
                  endSequence,
                  resumeSequence,
                  "green",
                  3,
                  List.of(new SequenceRange(endSequence, Long.MAX_VALUE)),
                  null,
                  prefixes.getLast(),
                  prefixes.getFirst(),
                  null));
          PartitionedLog log = cluster.startNode("client").log();
          appendBatches(simulation, log, 0, batchCount + 1);
          appendBatch(simulation, log, batchCount + 1);

          assertThat(readUntil(simulation, log, prefixes.getLast(), resumeSequence + 1))
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .as("batches after the gap")
              .containsExactly(batchCount + 1L);
        });
  }

  /** Fences {@code segment}, and returns the checkpoint after each of its stamped records. */
  private static List<Checkpoint> listPrefixes(SimulatedCluster cluster, Segment segment) {
    SegmentStore store = cluster.getLogCluster(segment.logCluster()).store();
    return store
        .openReader(segment.id())
        .readRecords(0, store.fenceSegment(segment.id()).join(), 1 << 20)
        .join()
        .stream()
        .flatMap(record -> RecordCodec.decodePrefix(segment.id(), record).stream())
        .toList();
  }

  @Test
  @ExpectedFailure(bug = "K2", message = "ack after the abandonment")
  void writerThatKeepsItsClusterBehindACutAcksNothing() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog oldLog = cluster.getNode("ingest-0").log();
    appendBatch(simulation, oldLog, 1);
    for (String peer :
        List.of("ingest-1", "ingest-2", SimulatedMetadata.HOST, SimulatedMetadata.WATCH_HOST)) {
      cluster.network().cutLink(peer, "blue");
      cluster.network().cutLink(peer, "ingest-0");
    }
    simulation.advanceTime(10_000);
    abandonAbove(cluster, 1);

    CompletableFuture<Position> ack = sendBatch(oldLog, 2);
    simulation.advanceTime(12_000);

    assertThat(ack).as("ack after the abandonment").isCompletedExceptionally();
  }

  /** A replica has stored the batch, but every process that knew its ID has restarted. */
  @Test
  void resendOfASurvivingBatchIsRecognizedAfterAllNodesHaveRestarted() {
    assertFlushedBatchIsRecognized(List.of("query-0"));
  }

  @Test
  @ExpectedFailure(bug = "K13", message = "batches after the gap")
  void resendIsRecognizedIfItsReplicaWasAssumedToHaveStopped() {
    assertFlushedBatchIsRecognized(List.of());
  }

  /** The replica reads batches 1 and 3, and copies batch 2 from a peer whose disk is then lost. */
  @Test
  void resendOfABatchThatAReplicaHasCopiedIsRecognized() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          PartitionedLog peer = cluster.startReplicaNode("query-0").log().createReplicaView();
          PartitionedLog replica = cluster.startReplicaNode("query-1").log().createReplicaView();
          appendBatch(simulation, log, 1);
          readUntil(simulation, replica, Checkpoint.START, 1);
          appendBatch(simulation, log, 2);
          Checkpoint copied =
              readUntil(simulation, peer, Checkpoint.START, 2).getLast().checkpoint();
          assertThat(simulation.advanceUntil(5_000, replica.copyBatchIds(0, "query-0", 1)::isDone))
              .isTrue();
          cluster.getNode("query-0").process().crash();
          appendBatch(simulation, log, 3);
          Checkpoint read = readUntil(simulation, replica, copied, 3).getLast().checkpoint();
          cluster.getLogCluster("blue").setFault(Fault.DEAD);
          cluster.ingestNames().forEach(cluster::startNode);
          simulation.advanceTime(10_000);

          sendAbandonment(
              cluster,
              new Abandonment(
                  cluster.getCurrentSegment(0).id(),
                  3,
                  RESUME_SEQUENCE,
                  "green",
                  2,
                  null,
                  List.of("query-1")));
          List.of(1, 2, 3, 4).forEach(number -> appendBatch(simulation, log, number));

          assertThat(readUntil(simulation, log, read, RESUME_SEQUENCE + 1))
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .as("batches after the gap")
              .containsExactly(4L);
        });
  }

  private static void assertFlushedBatchIsRecognized(List<String> readers) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.startNode("client").log();
    appendBatch(simulation, log, 1);
    PartitionedLog replica = cluster.startReplicaNode("query-0").log().createReplicaView();
    Checkpoint read = readUntil(simulation, replica, Checkpoint.START, 1).getLast().checkpoint();
    try (PartitionCursor cursor = replica.openCursor(0, read)) {
      simulation.advanceUntil(1_000, cursor.saveBatchIds(0)::isDone);
    }
    cluster.getLogCluster("blue").setFault(Fault.DEAD);
    cluster.ingestNames().forEach(cluster::startNode);
    cluster.startReplicaNode("query-0");
    simulation.advanceTime(10_000);

    sendAbandonment(
        cluster,
        new Abandonment(
            cluster.getCurrentSegment(0).id(), 1, RESUME_SEQUENCE, "green", 2, null, readers));
    List.of(1, 2).forEach(number -> appendBatch(simulation, log, number));

    assertThat(readUntil(simulation, log, read, RESUME_SEQUENCE + 1))
        .flatMap(ReadResult::batches)
        .map(logged -> logged.batch().id().low())
        .as("batches after the gap")
        .containsExactly(2L);
  }

  /** The reader is no replica, so the resend is stored for the queries. */
  @Test
  void consumerDoesNotGetTheResendOfALostBatchThatItHasRead() {
    assertThat(readAfterResend(false, false)).containsExactly(2L);
  }

  @Test
  void consumerThatRewindsBeforeALostBatchGetsItsResend() {
    assertThat(readAfterResend(false, true)).containsExactly(1L, 2L);
  }

  /** The environment was widened or moved after the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerGetsALostBatchOnceIfAnotherPartitionStoresItsResend(boolean rewindsReader) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 2, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.startNode("client").log();
    simulation.advanceTime(5_000);
    cluster.sendHandoff(1, "green", List.of());
    simulation.advanceTime(2_000);
    appendBatch(simulation, log, 1);
    Checkpoint read = readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
    cluster.getLogCluster("blue").setFault(Fault.DEAD);
    cluster.startNode("ingest-0");
    simulation.advanceTime(10_000);
    abandonAbove(cluster, 0);
    readUntil(simulation, log, rewindsReader ? Checkpoint.START : read, RESUME_SEQUENCE);

    log.appendBatch(1, new Batch(new BatchId(7, 1), 1, 1, new byte[10]), 10_000);
    simulation.advanceTime(5_000);

    assertThat(readUntil(simulation, log, 1, Checkpoint.START, 1))
        .flatMap(ReadResult::batches)
        .map(LoggedBatch::isDuplicate)
        .containsExactly(!rewindsReader);
  }

  @Test
  void consumerThatReadsTheGapAndTheResendAgainStillSkipsIt() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.startNode("client").log();
    appendBatch(simulation, log, 1);
    Checkpoint read = readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
    cluster.getLogCluster("blue").setFault(Fault.DEAD);
    cluster.startNode("ingest-0");
    simulation.advanceTime(10_000);
    abandonAbove(cluster, 0);
    appendBatch(simulation, log, 1);
    readUntil(simulation, log, read, RESUME_SEQUENCE + 1);

    assertThat(readUntil(simulation, log, read, RESUME_SEQUENCE + 1))
        .flatMap(ReadResult::batches)
        .map(LoggedBatch::isDuplicate)
        .containsExactly(true);
  }

  @Test
  @ExpectedFailure(bug = "core-4", message = "batches after the gap")
  void restartedConsumerDoesNotGetTheResendOfALostBatchThatItHasRead() {
    assertThat(readAfterResend(true, false)).as("batches after the gap").containsExactly(2L);
  }

  @Test
  void resendOfABatchInAnEarlierSegmentIsRecognizedAfterAllIngestNodesHaveRestarted() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.startNode("client").log();
    appendBatch(simulation, log, 1);
    cluster.sendHandoff(0, "green", List.of());
    simulation.advanceTime(2_000);
    cluster.getLogCluster("green").setFault(Fault.DEAD);
    cluster.ingestNames().forEach(cluster::startNode);
    simulation.advanceTime(10_000);
    sendAbandonment(
        cluster,
        new Abandonment(
            cluster.getCurrentSegment(0).id(), 1, RESUME_SEQUENCE, "blue", 3, null, null));

    List.of(1, 2).forEach(number -> appendBatch(simulation, log, number));

    assertThat(readUntil(simulation, log, Checkpoint.START, RESUME_SEQUENCE + 1))
        .flatMap(ReadResult::batches)
        .map(logged -> logged.batch().id().low())
        .as("batches around the gap")
        .doesNotHaveDuplicates();
  }

  /** Batch 2 is lost in the middle of an ended segment, and batch 5 with the writer. */
  @Test
  void onlyLostBatchesOfTwoDamagedSegmentsAreStoredAgain() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(
                  simulation,
                  3,
                  1,
                  simulation.drawBoolean(0.5)
                      ? SimulatedCluster.SMALL_LIMITS
                      : WriterLimits.DEFAULT);
          PartitionedLog log = cluster.startNode("client").log();
          List<Checkpoint> ends = new ArrayList<>(List.of(Checkpoint.START));
          for (int number = 1; number <= 5; number++) {
            if (number == 4) {
              cluster.startNode("ingest-0");
              simulation.advanceTime(30_000);
            }
            appendBatch(simulation, log, number);
            ends.add(readUntil(simulation, log, ends.getLast(), number).getLast().checkpoint());
          }
          List<Segment> predecessors =
              new ArrayList<>(cluster.findRoute(0).orElseThrow().segments());
          Segment current = predecessors.removeLast();
          Segment first = predecessors.getFirst();
          LostRange lost = new LostRange(ends.get(1).position().offset(), 1, ends.get(2));
          predecessors.set(
              0, first.withState(new SegmentState.Abandoned(first.end(), List.of(lost))));
          boolean hasIntactPrefix = simulation.drawBoolean(0.5);
          int survivingSequence = hasIntactPrefix ? 4 : 3;
          cluster
              .getLogCluster("blue")
              .store()
              .setReadFilter((id, records) -> {
                boolean isLost =
                    id.equals(current.id())
                        ? !hasIntactPrefix
                            || records.getLast().offset() >= ends.get(4).position().offset()
                        : id.equals(first.id())
                            && records.getLast().offset() >= lost.firstOffset()
                            && records.getFirst().offset() < lost.end().position().offset();
                return isLost
                    ? CompletableFuture.failedFuture(new LostRecordsException("no server has it"))
                    : CompletableFuture.completedFuture(records);
              });
          cluster.ingestNames().forEach(cluster::startNode);
          simulation.advanceTime(10_000);

          sendAbandonment(
              cluster,
              new Abandonment(
                  current.id(),
                  survivingSequence,
                  RESUME_SEQUENCE,
                  "green",
                  null,
                  List.of(
                      new SequenceRange(1, 2),
                      new SequenceRange(survivingSequence, Long.MAX_VALUE)),
                  null,
                  hasIntactPrefix ? ends.get(4) : null,
                  null,
                  new Abandonment.Predecessors(predecessors, Checkpoint.START.position())));
          IntStream.rangeClosed(1, 6).forEach(number -> appendBatch(simulation, log, number));

          List<Long> expected = hasIntactPrefix ? List.of(2L, 5L, 6L) : List.of(2L, 4L, 5L, 6L);
          Checkpoint gapEnd =
              cluster.findRoute(0).orElseThrow().findStartAfter(Segment::isAbandoned).orElseThrow();
          assertThat(readUntil(simulation, log, gapEnd, RESUME_SEQUENCE + expected.size()))
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .isEqualTo(expected);
        });
  }

  /**
   * Returns the numbers of the batches that a reader of the lost batch 1 processes after the gap.
   */
  private static List<Long> readAfterResend(boolean restartsReader, boolean rewindsReader) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.startNode("client").log();
    appendBatch(simulation, log, 1);
    Checkpoint read = readUntil(simulation, log, Checkpoint.START, 1).getLast().checkpoint();
    cluster.getLogCluster("blue").setFault(Fault.DEAD);
    cluster.startNode("ingest-0");
    simulation.advanceTime(10_000);
    abandonAbove(cluster, 0);
    List.of(1, 2).forEach(number -> appendBatch(simulation, log, number));

    PartitionedLog reader = restartsReader ? cluster.startNode("client").log() : log;
    return readUntil(
            simulation, reader, rewindsReader ? Checkpoint.START : read, RESUME_SEQUENCE + 2)
        .stream()
        .flatMap(result -> result.batches().stream())
        .filter(logged -> !logged.isDuplicate())
        .map(logged -> logged.batch().id().low())
        .toList();
  }

  private static void abandonAbove(SimulatedCluster cluster, long survivingSequence) {
    sendAbandonment(
        cluster,
        new Abandonment(
            cluster.getCurrentSegment(0).id(),
            survivingSequence,
            RESUME_SEQUENCE,
            "green",
            2,
            null,
            null));
  }

  private static void sendAbandonment(SimulatedCluster cluster, Abandonment command) {
    CompletableFuture<Integer> epoch =
        cluster
            .rpc()
            .createClient(new SimulatedProcess(cluster.simulation(), "controller"))
            .call(SimulatedCluster.toEndpoint("ingest-1"), AbandonMethods.ABANDON, command, 5_000);
    cluster.simulation().advanceUntil(5_000, epoch::isDone);
    assertThat(epoch).isCompleted();
  }

  /** The standby is ahead of the replica, behind it, or has restarted and knows no batch. */
  @Test
  void exactlyTheBatchesThatNoReplicaHasAreStoredAgain() {
    Simulation.runSeeds(
        60,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          SimulatedCluster.Node replica = cluster.startReplicaNode("query-0");
          PartitionedLog log = cluster.startNode("client").log();
          appendBatches(simulation, log, 0, 100);
          simulation.advanceTime(1_000);
          appendBatches(simulation, log, 100, 200);
          readUntil(simulation, replica.log().createReplicaView(), Checkpoint.START, 400);
          if (simulation.drawBoolean(0.5)) {
            appendBatches(simulation, log, 200, 210);
          }
          cluster.getLogCluster("blue").setFault(Fault.DEAD);
          cluster.getNode("ingest-0").process().crash();
          if (simulation.drawBoolean(0.3)) {
            cluster.startNode("ingest-1");
          }
          simulation.advanceTime(20_000);

          CompletableFuture<Integer> epoch =
              cluster
                  .rpc()
                  .createClient(cluster.getNode("client").process())
                  .call(
                      SimulatedCluster.toEndpoint("ingest-1"),
                      AbandonMethods.ABANDON,
                      new Abandonment(
                          cluster.getCurrentSegment(0).id(),
                          400,
                          RESUME_SEQUENCE,
                          "green",
                          2,
                          List.of(new SequenceRange(400, Long.MAX_VALUE)),
                          List.of("query-0")),
                      5_000);
          simulation.advanceUntil(5_000, epoch::isDone);
          assertThat(epoch).isCompleted();
          if (simulation.drawBoolean(0.5)) {
            cluster.ingestNames().forEach(cluster::startNode);
          }
          appendBatches(simulation, log, 0, 211);

          assertThat(readUntil(simulation, log, Checkpoint.START, RESUME_SEQUENCE + 22))
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .containsExactlyElementsOf(LongStream.range(200, 211).boxed().toList());
        });
  }

  @Test
  void lookupNamesTheEndOfABatchAfterAllIngestNodesHaveRestarted() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
    RemotePartitionedLog log = cluster.startNode("client").log();
    appendBatches(simulation, log, 0, 100);
    simulation.advanceTime(30_000);
    cluster.ingestNames().forEach(cluster::startNode);

    CompletableFuture<FencedLog.Lookup> lookup =
        log.findBatch(0, 1, new BatchId(7, 40), 1, 0, 20_000);
    simulation.advanceUntil(20_000, lookup::isDone);

    assertThat(lookup.resultNow().endSequence()).isEqualTo(82);
  }

  /** No fence reaches the cluster, and the writer returns without its links to other nodes. */
  @Test
  void writerThatReturnsWithItsClusterAcksNothing() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog oldLog = cluster.getNode("ingest-0").log();
          appendBatch(simulation, oldLog, 1);
          for (String peer : List.of("ingest-1", "ingest-2")) {
            cluster.network().cutLink(peer, "blue");
            cluster.network().cutLink(peer, "ingest-0");
          }
          cluster.network().cutLink(SimulatedMetadata.WATCH_HOST, "ingest-0");
          if (simulation.drawBoolean(0.5)) {
            cluster.network().cutLink(SimulatedMetadata.HOST, "ingest-0");
          }
          cluster.getNode("ingest-0").process().pause(8_000);
          simulation.advanceTime(7_000);
          cluster
              .rpc()
              .createClient(cluster.startNode("client").process())
              .call(
                  SimulatedCluster.toEndpoint("ingest-1"),
                  AbandonMethods.ABANDON,
                  new Abandonment(
                      cluster.getCurrentSegment(0).id(),
                      0,
                      RESUME_SEQUENCE,
                      "green",
                      2,
                      null,
                      null),
                  5_000);

          // Batch 1 is a resend of a lost batch, and batch 2 is new.
          List<CompletableFuture<Position>> acks =
              List.of(sendBatch(oldLog, 1), sendBatch(oldLog, 2));
          simulation.advanceTime(12_000);

          assertThat(cluster.findRoute(0).orElseThrow().segments().getFirst().isAbandoned())
              .isTrue();
          assertThat(acks).allMatch(CompletableFuture::isCompletedExceptionally);
        });
  }

  @Test
  void writerThatReturnsAroundTheCommitAcksOnlyIfTheAbandonmentFails() {
    Set<Boolean> outcomes = ConcurrentHashMap.newKeySet();
    Simulation.runSeeds(
        100,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog oldLog = cluster.getNode("ingest-0").log();
          appendBatch(simulation, oldLog, 1);
          for (String peer : List.of("ingest-1", "ingest-2")) {
            cluster.network().cutLink(peer, "blue");
            cluster.network().cutLink(peer, "ingest-0");
          }
          cluster.getNode("ingest-0").process().pause(7_000 + simulation.random().nextLong(600));
          CompletableFuture<Position> ack = sendBatch(oldLog, 2);
          simulation.advanceTime(7_300);

          cluster
              .rpc()
              .createClient(cluster.startNode("client").process())
              .call(
                  SimulatedCluster.toEndpoint("ingest-1"),
                  AbandonMethods.ABANDON,
                  new Abandonment(
                      cluster.getCurrentSegment(0).id(),
                      0,
                      RESUME_SEQUENCE,
                      "green",
                      2,
                      null,
                      null),
                  5_000);
          simulation.advanceTime(12_000);

          boolean isAbandoned =
              cluster.findRoute(0).orElseThrow().segments().getFirst().isAbandoned();
          assertThat(ack.isCompletedExceptionally()).isEqualTo(isAbandoned);
          outcomes.add(isAbandoned);
        });
    assertThat(outcomes).containsExactlyInAnyOrder(false, true);
  }

  @Test
  void writerThatWasNotReplacedContinuesInItsSegmentAfterAPause() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, 1, 1, SimulatedCluster.SMALL_LIMITS);
    PartitionedLog log = cluster.getNode("ingest-0").log();
    appendBatch(simulation, log, 1);
    cluster.getNode("ingest-0").process().pause(8_000);
    simulation.advanceTime(7_000);

    List.of(1, 2).forEach(number -> appendBatch(simulation, log, number));

    assertThat(cluster.getCurrentSegment(0).id().epoch()).isEqualTo(1);
  }

  @Test
  void onlyBatchesWhoseIdsWereRemovedAreStoredAgainAndOnlyOnce() {
    Simulation.runSeeds(
        20,
        simulation -> {
          SimulatedCluster cluster =
              new SimulatedCluster(simulation, 3, 1, SimulatedCluster.SMALL_LIMITS);
          PartitionedLog log = cluster.startNode("client").log();
          List<Integer> numbers = List.of(1, 2, 3, 4);
          numbers.forEach(number -> appendBatch(simulation, log, number));
          cluster.startNode("ingest-0");
          simulation.advanceTime(30_000);

          Segment current = cluster.getCurrentSegment(0);
          CompletableFuture<Integer> epoch =
              cluster
                  .rpc()
                  .createClient(cluster.getNode("client").process())
                  .call(
                      SimulatedCluster.toEndpoint(current.writer()),
                      AbandonMethods.REMOVE_IDS,
                      new IdRemoval(current.id(), List.of(new SequenceRange(1, 4))),
                      5_000);
          simulation.advanceTime(2_000);
          assertThat(epoch).isCompleted();
          appendBatch(simulation, log, 2);
          if (simulation.drawBoolean(0.5)) {
            cluster.getNode(current.writer()).process().crash();
          } else {
            cluster.ingestNames().forEach(cluster::startNode);
          }
          List.of(1, 2, 3, 4, 3, 5).forEach(number -> appendBatch(simulation, log, number));

          assertThat(readUntil(simulation, log, Checkpoint.START, 8))
              .flatMap(ReadResult::batches)
              .map(logged -> logged.batch().id().low())
              .containsExactly(1L, 2L, 3L, 4L, 2L, 3L, 4L, 5L);
        });
  }

  private static CompletableFuture<Position> sendBatch(PartitionedLog log, int number) {
    return log.appendBatch(0, new Batch(new BatchId(7, number), 1, 1, new byte[10]), 10_000);
  }

  /** Sends batches of two events each, all at once. */
  private static void appendBatches(
      Simulation simulation, PartitionedLog log, int firstNumber, int endNumber) {
    List<CompletableFuture<Position>> acks =
        IntStream.range(firstNumber, endNumber)
            .mapToObj(number ->
                log.appendBatch(0, new Batch(new BatchId(7, number), 1, 2, new byte[10]), 20_000))
            .toList();
    simulation.advanceUntil(20_000, () -> acks.stream().allMatch(CompletableFuture::isDone));
    assertThat(acks).allMatch(ack -> ack.state() == Future.State.SUCCESS);
  }

  private static void appendBatch(Simulation simulation, PartitionedLog log, int number) {
    CompletableFuture<Position> ack = sendBatch(log, number);
    simulation.advanceUntil(10_000, ack::isDone);
    assertThat(ack).isCompleted();
    simulation.advanceTime(500);
  }

  private static List<ReadResult> readUntil(
      Simulation simulation, PartitionedLog log, Checkpoint from, long sequence) {
    return readUntil(simulation, log, 0, from, sequence);
  }

  private static List<ReadResult> readUntil(
      Simulation simulation, PartitionedLog log, int partition, Checkpoint from, long sequence) {
    List<ReadResult> results = new ArrayList<>();
    try (PartitionCursor cursor = log.openCursor(partition, from)) {
      do {
        CompletableFuture<ReadResult> read = cursor.readNext();
        simulation.advanceUntil(5_000, read::isDone);
        results.add(read.resultNow());
        assertThat(results).hasSizeLessThan(100);
      } while (results.getLast().checkpoint().sequence() < sequence);
    }
    return results;
  }
}
