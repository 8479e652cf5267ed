package dev.baton.common;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** An event loop that owns a daemon thread. */
public final class ThreadEventLoop extends ExecutorEventLoop implements Service {
  private static final long ORIGIN_NS = System.nanoTime();

  public ThreadEventLoop(String threadName) {
    super(createExecutor(threadName));
  }

  /** Returns {@link #monotonicMs()} for code that has no loop. */
  public static long readMonotonicMs() {
    return (System.nanoTime() - ORIGIN_NS) / 1_000_000;
  }

  /** Discards pending timers and every later task. */
  @Override
  public void close() {
    executor.shutdown();
  }

  private static ScheduledThreadPoolExecutor createExecutor(String threadName) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(threadName).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return executor;
  }
}
