package dev.baton.common;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** An event loop on a daemon thread. A task that throws halts the process. */
public final class ThreadEventLoop implements EventLoop, Service {
  private static final long ORIGIN_NS = System.nanoTime();

  private final ScheduledThreadPoolExecutor executor;

  public ThreadEventLoop(String threadName) {
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(threadName).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Returns {@link #monotonicMs()} for code that has no loop. */
  public static long readMonotonicMs() {
    return (System.nanoTime() - ORIGIN_NS) / 1_000_000;
  }

  @Override
  public long monotonicMs() {
    return readMonotonicMs();
  }

  @Override
  public long wallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> FatalErrors.runOrHalt(task));
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    ScheduledFuture<?> timer =
        executor.schedule(() -> FatalErrors.runOrHalt(task), delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }

  /** Discards pending timers and every later task. */
  @Override
  public void close() {
    executor.shutdown();
  }
}
