package dev.baton.writer.simulation;

import dev.baton.common.Cancellable;
import dev.baton.log.EpochBoundary;
import dev.baton.log.Position;
import dev.baton.log.route.Guard;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.PartitionStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Does at random whatever a controller may: it switches, aborts, rolls back, moves writers, retires
 * clusters, and trims as early as is allowed. It checks the invariants of every change of a route.
 */
final class RandomController {
  private static final Table<String> SWITCH_TARGET = new Table<>("switch", String.class, 0);
  private static final String NO_TARGET = "aborted";

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Workload workload;
  private final Map<String, Route> previousRoutes = new HashMap<>();
  private final double placementChangeRate;
  private String target;
  private Guard guard;
  private Cancellable nextStep = () -> {};

  RandomController(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.simulation = cluster.simulation();
    this.workload = workload;
    this.placementChangeRate = simulation.drawElement(List.of(0.0, 0.05, 0.15));
    setTarget("green");
    cluster.getTable(Tables.ROUTES).addListener(this::checkRouteChange);
    runStep();
  }

  void stop() {
    nextStep.cancel();
  }

  private void runStep() {
    int partition = simulation.random().nextInt(cluster.partitionCount());
    if (simulation.drawBoolean(0.2)) {
      setTarget(simulation.drawElement(SimulatedCluster.LOG_CLUSTERS));
    }
    if (cluster.findRoute(partition).isPresent()) {
      if (!target.equals(NO_TARGET)) {
        cluster.sendHandoff(partition, target, List.of(guard));
      }
      trimPartition(partition);
    }
    if (simulation.drawBoolean(0.1)) {
      simulation.schedule(simulation.random().nextLong(40), () -> setTarget(NO_TARGET));
    }
    if (simulation.drawBoolean(0.1)) {
      simulation.schedule(simulation.random().nextLong(40), this::retireUnusedClusters);
    }
    if (simulation.drawBoolean(placementChangeRate)) {
      List<String> writers = new ArrayList<>(cluster.ingestNames());
      Collections.shuffle(writers, simulation.random());
      cluster.setWriters(partition, writers.subList(0, simulation.random().nextInt(2, 4)));
    }
    cluster.deleteUnlistedSegments(simulation.drawElement(SimulatedCluster.LOG_CLUSTERS));
    nextStep = simulation.schedule(simulation.random().nextLong(500), this::runStep);
  }

  private void setTarget(String newTarget) {
    target = newTarget;
    guard =
        new Guard(
            SWITCH_TARGET.name(),
            Tables.SINGLETON_KEY,
            cluster.putEntry(SWITCH_TARGET, Tables.SINGLETON_KEY, target));
    if (isRetired(target)) {
      cluster.setRetired(target, false);
    }
  }

  private void retireUnusedClusters() {
    List<Segment> listed =
        cluster.getTable(Tables.ROUTES).listValues().stream()
            .flatMap(route -> route.segments().stream())
            .toList();
    if (cluster.getTable(Tables.ROUTES).listValues().size() == cluster.partitionCount()) {
      SimulatedCluster.LOG_CLUSTERS.stream()
          .filter(name -> listed.stream().noneMatch(segment -> segment.logCluster().equals(name)))
          .forEach(name -> cluster.setRetired(name, true));
    }
  }

  private void trimPartition(int partition) {
    cluster.listWriterStatuses(partition).stream()
        .map(PartitionStatus.Writing::recoveryStart)
        .max(Position::compareTo)
        .ifPresent(recoveryStart -> {
          Stream<Position> committed =
              workload.consumers().stream()
                  .filter(consumer -> consumer.partition() == partition)
                  .map(consumer -> consumer.committedCheckpoint().position());
          cluster.trimPartition(
              partition,
              Stream.concat(committed, Stream.of(recoveryStart))
                  .min(Position::compareTo)
                  .orElseThrow());
        });
  }

  private void checkRouteChange(String key) {
    Route route = cluster.getTable(Tables.ROUTES).getValue(key).orElseThrow();
    Route previous = previousRoutes.put(key, route);
    for (Segment segment : route.segments()) {
      if (segment.end() != null) {
        workload
            .history()
            .recordBoundary(
                route.partition(),
                new EpochBoundary(
                    segment.id().epoch(), segment.end().sequence(), segment.end().checksum()));
      }
    }
    Segment last = route.segments().getLast();
    if (previous == null
        || previous.segments().stream().anyMatch(segment -> segment.id().equals(last.id()))) {
      return;
    }
    Supplier<String> detail = () -> previous + " became " + route;
    simulation.checkInvariant(
        "EpochsAreNeverReused",
        last.id().epoch() >= previous.nextEpoch() && route.nextEpoch() > last.id().epoch(),
        detail);
    simulation.checkInvariant("NoSegmentOnRetiredCluster", !isRetired(last.logCluster()), detail);
    boolean staysOnCluster =
        last.logCluster().equals(route.segments().get(route.segments().size() - 2).logCluster());
    simulation.checkInvariant(
        "OnlyTheCurrentSwitchOrAnEvacuationMovesPartitions",
        staysOnCluster
            || route.segments().get(route.segments().size() - 2).state()
                instanceof SegmentState.Evacuated
            || (last.isPending() && last.logCluster().equals(target)),
        detail);
  }

  private boolean isRetired(String logCluster) {
    return cluster
        .getTable(Tables.LOG_CLUSTERS)
        .getValue(logCluster)
        .filter(LogCluster::retired)
        .isPresent();
  }
}
