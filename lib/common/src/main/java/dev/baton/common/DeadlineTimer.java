package dev.baton.common;

/** Runs one task at the earliest of the times requested since it last ran. Confined to its loop. */
public final class DeadlineTimer implements Cancellable {
  private final EventLoop loop;
  private final Runnable task;
  private Cancellable scheduled = () -> {};
  private long dueMs = Long.MAX_VALUE;

  public DeadlineTimer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Schedules the task for the monotonic time {@code deadlineMs}, unless it is due earlier. */
  public void runNoLaterThan(long deadlineMs) {
    if (deadlineMs < dueMs) {
      scheduled.cancel();
      dueMs = deadlineMs;
      scheduled =
          loop.schedule(
              deadlineMs - loop.monotonicMs(),
              () -> {
                dueMs = Long.MAX_VALUE;
                task.run();
              });
    }
  }

  @Override
  public void cancel() {
    scheduled.cancel();
    dueMs = Long.MAX_VALUE;
  }
}
