package dev.baton.replica.lifecycle;

import dev.baton.common.UnavailableException;
import dev.baton.log.PartitionedLog;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import dev.baton.node.NodeContext;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.ShardSnapshot;
import dev.baton.replica.TestCluster;
import dev.baton.replica.file.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * A query node's production replicas on a simulated process and disk. It restarts after a crash.
 */
final class SimulatedQueryNode {
  /** Unwinds a task at the instant of a crash. */
  private static final class CrashError extends Error {}

  static final long BUFFER_BYTES = 16 << 10;

  final String name;
  SimulatedDisk disk;

  /** The probability, for each write to the disk, of a crash and also of an I/O error. */
  double diskFaultRate;

  private final Simulation simulation;
  private final TestCluster cluster;
  private final PartitionedLog log;
  private final ReplicaSettings settings;
  private SimulatedProcess process;
  private NodeContext context;
  private ReplicaSet replicas;

  SimulatedQueryNode(
      Simulation simulation,
      TestCluster cluster,
      PartitionedLog log,
      String name,
      ReplicaSettings settings) {
    this.settings = settings;
    this.simulation = simulation;
    this.cluster = cluster;
    this.log = cluster.restrictToRetained(log);
    this.name = name;
    this.disk = new SimulatedDisk(simulation.random());
    startProcess();
  }

  boolean isReady() {
    return !process.isCrashed() && listProblems().isEmpty();
  }

  List<String> listProblems() {
    return context.health().getStatus().problems();
  }

  ReplicaSet replicas() {
    return replicas;
  }

  SimulatedProcess process() {
    return process;
  }

  double getGauge(String meterName) {
    return context.cluster().meters().get(meterName).gauge().value();
  }

  Optional<ShardSnapshot> tryAcquireSnapshot(int partition) {
    try {
      return process.isCrashed()
          ? Optional.empty()
          : Optional.of(replicas.acquireSnapshot(partition));
    } catch (UnavailableException _) {
      return Optional.empty();
    }
  }

  /** Kills the process, mostly with a power loss. */
  void crashProcess() {
    if (process.isCrashed()) {
      return;
    }
    process.crash();
    cluster.disconnectNode(name);
    if (simulation.drawBoolean(0.7)) {
      disk.losePower();
    }
    simulation.schedule(simulation.random().nextLong(5_000), this::startProcess);
  }

  private void startProcess() {
    process = new SimulatedProcess(simulation, name);
    context = cluster.connectNode(name, Path.of("unused"));
    disk.setWriteHook(this::injectDiskFault);
    try {
      replicas =
          new ReplicaSet(
              context,
              log,
              settings,
              new ReplicaRuntime(
                  process,
                  createExecutor(50),
                  createExecutor(1_000),
                  createExecutor(3_000),
                  1,
                  BUFFER_BYTES,
                  disk));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void injectDiskFault() throws IOException {
    if (process.isCrashed() || simulation.drawBoolean(diskFaultRate)) {
      crashProcess();
      throw new CrashError();
    }
    if (simulation.drawBoolean(diskFaultRate)) {
      throw new IOException("Input/output error");
    }
  }

  /** A peer blocks on its call, so the work for a call runs at once. */
  private Executor createExecutor(long maxDelayMs) {
    SimulatedProcess owner = process;
    return task -> {
      if (cluster.isCallActive()) {
        task.run();
      } else {
        owner.schedule(simulation.random().nextLong(maxDelayMs), () -> runUntilCrash(task));
      }
    };
  }

  private static void runUntilCrash(Runnable task) {
    try {
      task.run();
    } catch (CrashError _) {
      // The process has ended, and its restart is scheduled.
    }
  }
}
