package dev.baton.log.simulation;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** One incarnation of a node. A restart is a new instance with the same name. */
public final class SimulatedProcess implements EventLoop {
  private final Simulation simulation;
  private final String name;
  private final long monotonicOffsetMs;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private long wallClockOffsetMs = 1_800_000_000_000L;
  private int pauseCount;
  private boolean crashed;

  public SimulatedProcess(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
    this.monotonicOffsetMs = simulation.random().nextLong(1_000_000) - simulation.nowMs();
  }

  public String name() {
    return name;
  }

  public boolean isCrashed() {
    return crashed;
  }

  /** Discards every present and future task. */
  public void crash() {
    crashed = true;
  }

  /** Defers all tasks for {@code durationMs}, while the clocks advance. */
  public void pause(long durationMs) {
    pauseCount++;
    simulation.schedule(
        durationMs,
        () -> {
          pauseCount--;
          runDeferredTasks();
        });
  }

  /** Lets the process run for only {@code runMs} of each period, as a CPU quota does. */
  public void throttleCpu(long runMs, long periodMs, long durationMs) {
    for (long delayMs = 0; delayMs < durationMs; delayMs += periodMs) {
      simulation.schedule(delayMs, () -> pause(periodMs - runMs));
    }
  }

  public void shiftWallClock(long deltaMs) {
    wallClockOffsetMs += deltaMs;
  }

  /** Converts a value of {@link #monotonicMs()} to the time of the simulation. */
  public long toSimulationTime(long monotonicMs) {
    return monotonicMs - monotonicOffsetMs;
  }

  @Override
  public long monotonicMs() {
    return simulation.nowMs() + monotonicOffsetMs;
  }

  @Override
  public long wallClockMs() {
    return simulation.nowMs() + wallClockOffsetMs;
  }

  @Override
  public void execute(Runnable task) {
    simulation.schedule(0, () -> deliverTask(task));
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    AtomicBoolean cancelled = new AtomicBoolean();
    Cancellable timer =
        simulation.schedule(
            delayMs,
            () ->
                deliverTask(() -> {
                  if (!cancelled.get()) {
                    task.run();
                  }
                }));
    return () -> {
      cancelled.set(true);
      timer.cancel();
    };
  }

  private void deliverTask(Runnable task) {
    if (!crashed) {
      deferredTasks.add(task);
      runDeferredTasks();
    }
  }

  private void runDeferredTasks() {
    while (!crashed && pauseCount == 0 && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }
}
