package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.UnavailableException;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.PartitionCursor;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.log.format.IdRun;
import dev.baton.log.map.MappedAppender;
import dev.baton.log.map.PartitionMap;
import dev.baton.log.simulation.Simulation;
import dev.baton.logclient.RemotePartitionedLog;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.logclient.protocol.UsageMethods;
import dev.baton.metadata.registry.ReplicaGaps;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends of three batches, of which the replicas lack the second. */
class ReplacementTest {
  private static final List<SequenceRange> SECOND_BATCH = List.of(new SequenceRange(2, 4));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 2, SimulatedCluster.SMALL_LIMITS);
  private final RemotePartitionedLog log = cluster.startNode("client").log();

  /** The larger batches are fragmented. */
  @ParameterizedTest
  @ValueSource(ints = {10, 3_000})
  void lostBatchIsStoredOnceMoreAndOnlyForReplicas(int payloadBytes) {
    List<CompletableFuture<Position>> acks = new ArrayList<>(sendBatches(payloadBytes));
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of()));

    acks.addAll(sendBatches(payloadBytes));
    acks.addAll(sendBatches(payloadBytes));
    simulation.advanceTime(10_000);
    cluster.ingestNames().forEach(cluster::startNode);
    acks.addAll(sendBatches(payloadBytes));
    simulation.advanceTime(30_000);

    acks.forEach(ack -> assertThat(ack).isCompleted());
    assertThat(readBatches(0))
        .map(logged -> logged.batch().id().low())
        .containsExactly(0L, 1L, 2L, 1L);
    assertThat(readBatches(0))
        .map(LoggedBatch::isDuplicate)
        .containsExactly(false, false, false, true);
    assertThat(getGaps().listFirstCopies()).isEqualTo(SECOND_BATCH);
  }

  @Test
  void usageCountsALostBatchAndItsReplacementOnce() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of()));
    sendBatches(10);
    simulation.advanceTime(10_000);

    CompletableFuture<UsageMethods.TotalsReport> report =
        cluster
            .rpc()
            .createClient(cluster.getNode("client").process())
            .call(
                SimulatedCluster.toEndpoint(cluster.getCurrentSegment(0).writer()),
                UsageMethods.TOTALS,
                "controller",
                1_000);
    simulation.advanceTime(1_000);

    assertThat(readBatches(0)).hasSize(4);
    assertThat(report.resultNow().partitions())
        .flatMap(UsageMethods.PartitionTotals::flows)
        .singleElement()
        .returns(6L, UsageMethods.FlowTotals::events)
        .returns(30L, UsageMethods.FlowTotals::bytes);
  }

  @Test
  void resendIsRefusedWhileAStoppedNodeMayHaveTheBatch() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(List.of(), SECOND_BATCH, List.of("query-2")));

    List<CompletableFuture<Position>> acks = sendBatches(10);
    simulation.advanceTime(10_000);

    assertThat(acks)
        .map(CompletableFuture::isCompletedExceptionally)
        .containsExactly(false, true, false);
    assertThat(acks.get(1).exceptionNow()).hasMessageContaining("query-2");
    assertThat(readBatches(0)).hasSize(3);
  }

  @Test
  void newOwnerStoresALostBatchOnceAndOnlyForReplicas() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of()));
    PartitionMap moved = PartitionMap.createInitial(List.of(0)).moveTo(List.of(1), 1);
    MappedAppender appender = new MappedAppender(log, cluster.getNode("client").process());

    for (int index = 0; index < 6; index++) {
      CompletableFuture<?> ack =
          appender.appendBatch(
              _ -> moved, new Batch(new BatchId(7, index % 3), 1, 2, new byte[10]), 10_000);
      simulation.advanceTime(1_000);
      assertThat(ack).isCompleted();
    }

    assertThat(readBatches(0)).hasSize(3);
    assertThat(readBatches(1)).map(LoggedBatch::isDuplicate).containsExactly(true);
    assertThat(getGaps().listFirstCopies()).isEqualTo(SECOND_BATCH);
  }

  @Test
  void concurrentResendsAreRecordedAsOneRange() {
    List<SequenceRange> allBatches = List.of(new SequenceRange(0, 6));
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(allBatches, List.of(), List.of()));

    List<CompletableFuture<Position>> acks = new ArrayList<>(sendBatches(10));
    acks.addAll(sendBatches(10));
    simulation.advanceTime(10_000);

    acks.forEach(ack -> assertThat(ack).isCompleted());
    assertThat(readBatches(0)).hasSize(6);
    assertThat(getGaps().listFirstCopies()).isEqualTo(allBatches);
    assertThat(getGaps().replaced().getFirst().resends().firstSequence()).isEqualTo(6);
  }

  /** The writer that recorded it has crashed before the append, and the files have returned. */
  @Test
  void batchWhoseFirstCopyIsOmittedIsStoredAlthoughNothingIsLost() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(List.of(), List.of(), List.of(), List.of(createReplacement(2, 4))));

    sendBatches(10);
    simulation.advanceTime(10_000);

    assertThat(readBatches(0))
        .map(LoggedBatch::isDuplicate)
        .containsExactly(false, false, false, true);
  }

  @Test
  void resendThatCannotBeRecordedIsRefused() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of(), createMaxReplacements()));

    List<CompletableFuture<Position>> acks = sendBatches(10);
    simulation.advanceTime(10_000);

    assertThat(acks)
        .map(CompletableFuture::isCompletedExceptionally)
        .containsExactly(false, true, false);
    assertThat(acks.get(1).exceptionNow()).hasMessageContaining("cannot be recorded");
    assertThat(readBatches(0)).hasSize(3);
  }

  @Test
  void writerServesTheIdsOfItsWindowToABackup() {
    sendBatches(10);
    simulation.advanceTime(10_000);

    CompletableFuture<List<IdRun>> reply =
        cluster
            .rpc()
            .createClient(cluster.getNode("client").process())
            .call(
                SimulatedCluster.toEndpoint(cluster.getCurrentSegment(0).writer()),
                AbandonMethods.READ_IDS,
                new AbandonMethods.IdRequest(0, 2),
                5_000);
    simulation.advanceTime(1_000);

    assertThat(reply).isCompleted();
    assertThat(reply.resultNow().getFirst().endSequences()).containsExactly(4, 6);
    assertThat(reply.resultNow().getFirst().words()).containsExactly(7, 1, 7, 2);
  }

  @Test
  void newOwnerStoresNoResendThatCannotBeRecorded() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of(), createMaxReplacements()));
    PartitionMap moved = PartitionMap.createInitial(List.of(0)).moveTo(List.of(1), 1);

    CompletableFuture<?> ack =
        new MappedAppender(log, cluster.getNode("client").process())
            .appendBatch(_ -> moved, new Batch(new BatchId(7, 1), 1, 2, new byte[10]), 10_000);
    simulation.advanceTime(5_000);

    assertThat(ack.exceptionNow()).hasMessageContaining("cannot be recorded");
    assertThat(readBatches(1)).isEmpty();
  }

  @Test
  void storedResendThatCannotBeRecordedHasAnUnknownOutcome() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of()));
    PartitionMap moved = PartitionMap.createInitial(List.of(0)).moveTo(List.of(1), 1);
    CompletableFuture<Void> limitReached = new CompletableFuture<>();

    CompletableFuture<?> ack =
        new MappedAppender(log, cluster.getNode("client").process())
            .runAttempts(
                _ -> moved,
                20_000,
                attempt ->
                    attempt
                        .appendBatch(new Batch(new BatchId(7, 1), 1, 2, new byte[10]))
                        .thenCombine(limitReached, (stored, _) -> stored));
    simulation.advanceTime(2_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of(), createMaxReplacements()));
    limitReached.complete(null);
    simulation.advanceTime(5_000);

    assertThat(ack.exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(readBatches(1)).hasSize(1);
  }

  @Test
  void resendThatTheNewOwnerRefusesHidesNoFirstCopy() {
    sendBatches(10);
    simulation.advanceTime(10_000);
    recordGaps(new ReplicaGaps(SECOND_BATCH, List.of(), List.of()));
    PartitionMap moved = PartitionMap.createInitial(List.of(0)).moveTo(List.of(1), 1);

    CompletableFuture<?> ack =
        new MappedAppender(log, cluster.getNode("client").process())
            .runAttempts(
                _ -> moved,
                10_000,
                attempt ->
                    attempt
                        .findBatch(1, new BatchId(7, 1), 2)
                        .thenCompose(_ ->
                            CompletableFuture.failedFuture(
                                new BatonException(ErrorCode.THROTTLED, "the quota is used"))));
    simulation.advanceTime(5_000);

    assertThat(ack.exceptionNow()).hasMessageContaining("quota");
    assertThat(getGaps().replaced()).isEmpty();
  }

  private static List<ReplicaGaps.Replacement> createMaxReplacements() {
    return IntStream.range(0, ReplicaGaps.MAX_REPLACED_RANGE_COUNT)
        .mapToObj(index -> createReplacement(100 + 2L * index, 101 + 2L * index))
        .toList();
  }

  private static ReplicaGaps.Replacement createReplacement(long firstSequence, long endSequence) {
    return new ReplicaGaps.Replacement(
        new SequenceRange(firstSequence, endSequence), new SequenceRange(6, 7));
  }

  private ReplicaGaps getGaps() {
    return cluster.getTable(Tables.REPLICA_GAPS).getValue(0).orElseThrow();
  }

  private void recordGaps(ReplicaGaps gaps) {
    cluster.putEntry(Tables.REPLICA_GAPS, "0", gaps);
    simulation.advanceTime(1_000);
  }

  private List<CompletableFuture<Position>> sendBatches(int payloadBytes) {
    return IntStream.range(0, 3)
        .mapToObj(index ->
            log.appendBatch(
                0, new Batch(new BatchId(7, index), 1, 2, new byte[payloadBytes]), 30_000))
        .toList();
  }

  private List<LoggedBatch> readBatches(int partition) {
    List<LoggedBatch> batches = new ArrayList<>();
    try (PartitionCursor cursor = log.openCursor(partition, Checkpoint.START)) {
      for (int readCount = 0; readCount < 50; readCount++) {
        CompletableFuture<ReadResult> read = cursor.readNext();
        simulation.advanceUntil(5_000, read::isDone);
        batches.addAll(read.resultNow().batches());
      }
    }
    return batches;
  }
}
