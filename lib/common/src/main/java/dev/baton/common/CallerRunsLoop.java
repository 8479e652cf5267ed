package dev.baton.common;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An event loop whose tasks run one at a time on the threads that submit them, which saves a thread
 * wake-up for each. Only timers use the thread of {@code timers}. Tasks must be short, and must not
 * block. Thread-safe.
 */
public final class CallerRunsLoop implements EventLoop {
  /** A caller is usually a network thread, so it passes a longer queue to the timers' thread. */
  private static final int MAX_TASKS_PER_CALLER = 64;

  private final EventLoop timers;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** Queued or running tasks. The thread that raises it from 0 runs them. */
  private final AtomicInteger taskCount = new AtomicInteger();

  public CallerRunsLoop(EventLoop timers) {
    this.timers = timers;
  }

  @Override
  public long monotonicMs() {
    return timers.monotonicMs();
  }

  @Override
  public long wallClockMs() {
    return timers.wallClockMs();
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    return timers.schedule(delayMs, () -> execute(task));
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() == 0) {
      runTasks();
    }
  }

  private void runTasks() {
    for (int i = 0; i < MAX_TASKS_PER_CALLER; i++) {
      FatalErrors.runOrHalt(tasks.remove());
      if (taskCount.decrementAndGet() == 0) {
        return;
      }
    }
    timers.execute(this::runTasks);
  }
}
