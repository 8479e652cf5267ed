package dev.baton.writer.simulation;

import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.ReadResult;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;

/**
 * An exactly-once consumer of one partition. It commits its output and its checkpoint together, at
 * random.
 */
final class SimulatedConsumer {
  private record Progress(Checkpoint checkpoint, int batchCount) {}

  private final SimulatedCluster cluster;
  private final History history;
  private final String nodeName;
  private final int partition;
  private SimulatedCluster.Node node;
  private Progress committed = new Progress(Checkpoint.START, 0);
  private Progress applied = committed;
  private double commitProbability = 0.5;
  private long freshAsOfMs = ReadResult.NEVER_FRESH;

  SimulatedConsumer(SimulatedCluster cluster, History history, String nodeName, int partition) {
    this.cluster = cluster;
    this.history = history;
    this.nodeName = nodeName;
    this.partition = partition;
    publishProgress();
    resumeAfterRestart();
  }

  String nodeName() {
    return nodeName;
  }

  int partition() {
    return partition;
  }

  Checkpoint committedCheckpoint() {
    return committed.checkpoint();
  }

  int batchCount() {
    return applied.batchCount();
  }

  /** Returns the highest freshness so far, in the time of the simulation. */
  long freshAsOfMs() {
    return freshAsOfMs;
  }

  /** Continues from the committed checkpoint if the node has a new incarnation. */
  void resumeAfterRestart() {
    if (!cluster.getNode(nodeName).equals(node)) {
      node = cluster.getNode(nodeName);
      openCursor();
    }
  }

  void setCommitProbability(double probability) {
    commitProbability = probability;
  }

  private void publishProgress() {
    ConsumerProgress progress =
        new ConsumerProgress(
            ConsumerProgress.Kind.USER,
            nodeName + "-" + partition,
            Map.of(partition, new PartitionProgress(committed.checkpoint(), List.of())));
    cluster.putEntry(Tables.CONSUMERS, progress.key(), progress);
  }

  private void openCursor() {
    applied = committed;
    readNext(node.log().openCursor(partition, committed.checkpoint()));
  }

  private void readNext(PartitionCursor cursor) {
    node.process()
        .onCompletion(
            cursor.readNext(),
            result -> applyResult(cursor, result),
            failure ->
                cluster
                    .simulation()
                    .checkInvariant("LogContinuesEveryCheckpoint", false, failure::toString));
  }

  private void applyResult(PartitionCursor cursor, ReadResult result) {
    Simulation simulation = cluster.simulation();
    long resultFreshAsOfMs = node.process().toSimulationTime(result.freshAsOfMs());
    freshAsOfMs = Math.max(freshAsOfMs, resultFreshAsOfMs);
    applied =
        new Progress(
            result.checkpoint(),
            history.recordRead(partition, applied.batchCount(), result, resultFreshAsOfMs));
    if (simulation.drawBoolean(commitProbability)) {
      committed = applied;
      publishProgress();
    }
    if (simulation.drawBoolean(result.boundaries().isEmpty() ? 0.02 : 0.3)) {
      cursor.close();
      openCursor();
    } else {
      readNext(cursor);
    }
  }
}
