package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Futures;
import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.PartitionedLog;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.SimulatedNetwork;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.PartitionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One partition on three ingest nodes, for scripted faults. It starts with {@code ingest-0} writing
 * and warm standbys.
 */
final class Scenario {
  static final int PARTITION = 0;
  private static final int SEED_COUNT = 20;
  private static final long TIMEOUT_MS = 30_000;

  final Simulation simulation;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final Workload workload;
  final History history;

  Scenario(Simulation simulation, WriterLimits limits) {
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, 3, 1, limits);
    network = cluster.network();
    workload = new Workload(cluster);
    history = workload.history();
    simulation.advanceTime(simulation.random().nextLong(1_000, 2_000));
  }

  /** Runs {@code script} for several seeds, each followed by the checks of the whole history. */
  static void runScript(Consumer<Scenario> script) {
    Simulation.runSeeds(
        SEED_COUNT,
        simulation -> {
          Scenario scenario = new Scenario(simulation, SimulatedCluster.SMALL_LIMITS);
          script.accept(scenario);
          scenario.network.healLinks();
          scenario.workload.finishAndCheck();
        });
  }

  PartitionedLog getLog(String nodeName) {
    return cluster.getNode(nodeName).log();
  }

  SimulatedProcess getProcess(String nodeName) {
    return cluster.getNode(nodeName).process();
  }

  Route getRoute() {
    return cluster.findRoute(PARTITION).orElseThrow();
  }

  Segment getSegment() {
    return getRoute().currentSegment();
  }

  int getEpoch() {
    return getSegment().id().epoch();
  }

  PartitionStatus.Writing getWriterStatus() {
    return (PartitionStatus.Writing)
        cluster.getNode(getSegment().writer()).health().getStatus().partitions().getFirst();
  }

  History.Submission sendBatch(String nodeName, int payloadBytes) {
    return history.sendNewBatch(getLog(nodeName), PARTITION, payloadBytes);
  }

  History.Submission appendBatch(String nodeName) {
    History.Submission submission = sendBatch(nodeName, 100);
    waitUntil(submission::isAcked);
    return submission;
  }

  void moveTo(String logCluster) {
    awaitResult(cluster.sendHandoff(PARTITION, logCluster, List.of()));
  }

  void setFault(String logCluster, SimulatedLogCluster.Fault fault) {
    cluster.getLogCluster(logCluster).setFault(fault);
  }

  void waitUntilOn(String logCluster) {
    waitUntil(() -> getSegment().logCluster().equals(logCluster));
  }

  void stopCommits() {
    workload.consumers().forEach(consumer -> consumer.setCommitProbability(0));
  }

  void resumeCommits() {
    workload.consumers().forEach(consumer -> consumer.setCommitProbability(1));
  }

  /** Stops the producers, and sends every batch again until it is acked. */
  void resendAllBatches() {
    workload.stopProducers();
    for (History.Submission submission : history.submissions()) {
      waitUntil(() ->
          awaitResult(
              history
                  .resendBatch(getLog("reader-0"), submission)
                  .handle((_, failure) -> failure == null)));
    }
  }

  /** Runs {@code action} at the moment when a successor is first recorded as pending. */
  void runOnPending(Runnable action) {
    CompletableFuture<Void> pending = new CompletableFuture<>();
    pending.thenRun(action);
    cluster
        .getTable(Tables.ROUTES)
        .addListener(_ -> getRoute().pendingSegment().ifPresent(_ -> pending.complete(null)));
  }

  /** Discards everything that a writer's recovery is said not to need. */
  void trimToRecoveryStart() {
    Position start = getWriterStatus().recoveryStart();
    waitUntil(() ->
        workload.consumers().stream()
            .allMatch(consumer -> consumer.committedCheckpoint().position().compareTo(start) >= 0));
    cluster.trimPartition(PARTITION, start);
    SimulatedCluster.LOG_CLUSTERS.forEach(cluster::deleteUnlistedSegments);
  }

  /**
   * Stops the producers, requires that all of their batches are acked, and returns the longest
   * wait.
   */
  long measureMaxAckLatencyMs() {
    workload.stopProducers();
    waitUntil(() -> history.submissions().stream().allMatch(History.Submission::isAcked));
    return history.submissions().stream()
        .mapToLong(submission -> submission.ackedMs - submission.firstSentMs)
        .max()
        .orElseThrow();
  }

  /** Reads from {@code from} until the reader is fresh as of this call. */
  List<ReadResult> readToTail(Checkpoint from) {
    long startMs = getProcess("reader-0").monotonicMs();
    List<ReadResult> results = new ArrayList<>();
    try (PartitionCursor cursor = getLog("reader-0").openCursor(PARTITION, from)) {
      do {
        results.add(awaitResult(cursor.readNext()));
        assertThat(getProcess("reader-0").monotonicMs() - startMs).isLessThan(TIMEOUT_MS);
      } while (results.getLast().freshAsOfMs() < startMs);
    }
    return results;
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return Futures.awaitResult(future);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.advanceUntil(TIMEOUT_MS, condition))
        .as("condition within %d ms", TIMEOUT_MS)
        .isTrue();
  }
}
