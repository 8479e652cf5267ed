package dev.baton.writer.simulation;

import dev.baton.log.route.Segment;
import dev.baton.log.simulation.Simulation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Probes every partition, and checks the promised time bounds as named invariants. A probe stays
 * with the node that it entered, like a client that keeps its connection.
 */
public final class TimeBoundChecker {
  private static final long PROBE_INTERVAL_MS = 200;
  private static final long ACK_BOUND_MS = 5_000;
  private static final long FRESHNESS_BOUND_MS = 10_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final History history;
  private final List<String> entryNodes;
  private final List<SimulatedConsumer> consumers;
  private final Supplier<String> faultDescription;
  private final Queue<History.Submission> probes = new ArrayDeque<>();
  private long maxStallMs;
  private boolean isStopped;

  /** Starts to check the service of the nodes that match {@code isHealthy}. */
  public TimeBoundChecker(
      SimulatedCluster cluster,
      Workload workload,
      Predicate<String> isHealthy,
      Supplier<String> faultDescription) {
    this.cluster = cluster;
    this.simulation = cluster.simulation();
    this.history = workload.history();
    this.entryNodes = cluster.ingestNames().stream().filter(isHealthy).toList();
    this.consumers =
        workload.consumers().stream()
            .filter(consumer -> isHealthy.test(consumer.nodeName()))
            .toList();
    this.faultDescription = faultDescription;
    sendProbes();
  }

  /** Awaits the last probes, and returns the longest wait of any. */
  public long finishProbes() {
    isStopped = true;
    while (!probes.isEmpty()) {
      simulation.advanceTime(PROBE_INTERVAL_MS);
      checkBounds();
    }
    return maxStallMs;
  }

  private void sendProbes() {
    if (isStopped) {
      return;
    }
    checkBounds();
    for (int partition = 0; partition < cluster.partitionCount(); partition++) {
      probes.add(
          history.sendNewBatch(
              cluster.getNode(simulation.drawElement(entryNodes)).log(), partition, 30));
    }
    simulation.schedule(PROBE_INTERVAL_MS, this::sendProbes);
  }

  private void checkBounds() {
    while (!probes.isEmpty()) {
      History.Submission oldest = probes.element();
      long waitMs = Math.min(oldest.ackedMs, simulation.nowMs()) - oldest.firstSentMs;
      maxStallMs = Math.max(maxStallMs, waitMs);
      simulation.checkInvariant(
          "AckWithinFiveSeconds",
          waitMs <= ACK_BOUND_MS,
          () -> describePartition(oldest.partition));
      if (!oldest.isAcked()) {
        break;
      }
      probes.remove();
    }
    for (SimulatedConsumer consumer : consumers) {
      simulation.checkInvariant(
          "FreshWithinTenSeconds",
          consumer.freshAsOfMs() >= simulation.nowMs() - FRESHNESS_BOUND_MS,
          () -> consumer.nodeName() + ", " + describePartition(consumer.partition()));
    }
  }

  private String describePartition(int partition) {
    return "partition %d with the writers %s after %s"
        .formatted(
            partition,
            cluster.findRoute(partition).orElseThrow().segments().stream()
                .map(Segment::writer)
                .toList(),
            faultDescription.get());
  }
}
