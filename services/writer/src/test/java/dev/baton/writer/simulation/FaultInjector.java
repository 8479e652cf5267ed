package dev.baton.writer.simulation;

import dev.baton.log.route.Route;
import dev.baton.log.simulation.Impairment;
import dev.baton.log.simulation.SimulatedLogCluster;
import dev.baton.log.simulation.SimulatedNetwork;
import dev.baton.log.simulation.Simulation;
import dev.baton.metadata.SimulatedMetadata;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Injects a random subset of the kinds of fault, so that no kind masks the others in every run. */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final List<Runnable> faults;
  private final int maxGapMs;
  private boolean isStopped;

  public FaultInjector(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.simulation = cluster.simulation();
    this.network = cluster.network();
    this.workload = workload;
    this.faults =
        Stream.<Runnable>of(
                () -> crashNode(drawNode()),
                () -> pauseNode(drawNode()),
                this::restartGracefully,
                this::cutOneLink,
                this::isolateHost,
                this::shiftClock,
                this::slowHost,
                this::failLogCluster,
                () -> cutTemporarily(SimulatedMetadata.WATCH_HOST, drawNode()))
            .filter(_ -> simulation.drawBoolean(0.6))
            .toList();
    this.maxGapMs = simulation.random().nextInt(1_000, 8_000);
    network.setFaultRate(simulation.drawElement(List.of(0.0, 0.0, 0.0005, 0.002, 0.01)));
    if (simulation.drawBoolean(0.7)) {
      cluster.getTable(Tables.ROUTES).addListener(this::maybeInterruptTransition);
    }
    if (!faults.isEmpty()) {
      scheduleFault();
    }
  }

  /** Ends the network's faults. Crashed and paused nodes return by themselves. */
  public void stop() {
    isStopped = true;
    network.setFaultRate(0);
    SimulatedCluster.LOG_CLUSTERS.forEach(
        name -> cluster.getLogCluster(name).setFault(SimulatedLogCluster.Fault.NONE));
    network.healLinks();
  }

  private void scheduleFault() {
    simulation.schedule(
        simulation.random().nextLong(maxGapMs),
        () -> {
          if (!isStopped) {
            simulation.drawElement(faults).run();
            scheduleFault();
          }
        });
  }

  /**
   * Faults a writer that a new route names right after one of its next messages, and so at any
   * step.
   */
  private void maybeInterruptTransition(String key) {
    if (isStopped || !simulation.drawBoolean(0.25)) {
      return;
    }
    Route route = cluster.getTable(Tables.ROUTES).getValue(key).orElseThrow();
    String writer =
        simulation
            .drawElement(List.of(route.currentSegment(), route.segments().getLast()))
            .writer();
    Runnable fault =
        simulation.drawElement(
            List.of(
                () -> crashNode(writer),
                () -> pauseNode(writer),
                this::failLogCluster,
                () -> cutTemporarily(simulation.drawElement(SimulatedCluster.LOG_CLUSTERS), writer),
                () -> cutTemporarily(writer, simulation.drawElement(SimulatedCluster.LOG_CLUSTERS)),
                () -> cutTemporarily(writer, SimulatedMetadata.HOST)));
    AtomicInteger remainingMessageCount = new AtomicInteger(simulation.random().nextInt(1, 8));
    network.setSendListener(source -> {
      if (source.equals(writer) && remainingMessageCount.decrementAndGet() == 0 && !isStopped) {
        fault.run();
      }
    });
  }

  /**
   * Many of these faults end just when the writers leave, so that takeovers race with evacuations.
   */
  private void failLogCluster() {
    SimulatedLogCluster logCluster =
        cluster.getLogCluster(simulation.drawElement(SimulatedCluster.LOG_CLUSTERS));
    logCluster.setFault(simulation.drawElement(List.of(SimulatedLogCluster.Fault.values())));
    simulation.schedule(
        500 + drawDurationMs(), () -> logCluster.setFault(SimulatedLogCluster.Fault.NONE));
  }

  private void crashNode(String name) {
    cluster.getNode(name).process().crash();
    scheduleRestart(name);
  }

  private void restartGracefully() {
    String name = simulation.drawElement(cluster.ingestNames());
    cluster.stopNode(name).thenRun(() -> scheduleRestart(name));
  }

  private void scheduleRestart(String name) {
    simulation.schedule(
        drawDurationMs(),
        () -> {
          if (cluster.getNode(name).process().isCrashed()) {
            workload.restartNode(name);
          }
        });
  }

  private void pauseNode(String name) {
    cluster.getNode(name).process().pause(drawDurationMs());
  }

  private void shiftClock() {
    cluster
        .getNode(drawNode())
        .process()
        .shiftWallClock(simulation.random().nextLong(-86_400_000, 86_400_000));
  }

  private void slowHost() {
    String host = drawHost();
    network.addImpairment(
        Impairment.ofDelay(
            (source, _) -> source.equals(host),
            simulation.nowMs() + drawDurationMs(),
            simulation.random().nextLong(1_500)));
  }

  private void cutOneLink() {
    cutTemporarily(drawHost(), drawHost());
  }

  private void isolateHost() {
    String host = drawHost();
    boolean isOneWay = simulation.drawBoolean(0.5);
    for (String peer : listHosts()) {
      network.cutLink(host, peer);
      if (!isOneWay) {
        network.cutLink(peer, host);
      }
    }
    simulation.schedule(drawDurationMs(), network::healLinks);
  }

  private void cutTemporarily(String source, String target) {
    network.cutLink(source, target);
    simulation.schedule(drawDurationMs(), network::healLinks);
  }

  private List<String> listHosts() {
    return Stream.of(
            cluster.listNodeNames(),
            SimulatedCluster.LOG_CLUSTERS,
            List.of(SimulatedMetadata.HOST, SimulatedMetadata.WATCH_HOST))
        .flatMap(List::stream)
        .toList();
  }

  private String drawHost() {
    return simulation.drawElement(listHosts());
  }

  private String drawNode() {
    return simulation.drawElement(cluster.listNodeNames());
  }

  private long drawDurationMs() {
    return simulation.random().nextLong(simulation.drawBoolean(0.3) ? 8_000 : 2_000);
  }
}
