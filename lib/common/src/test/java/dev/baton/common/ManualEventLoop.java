package dev.baton.common;

import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop in virtual time that runs only when the test advances it. */
public final class ManualEventLoop implements EventLoop {
  private record Task(long dueMs, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
  private long nowMs;
  private long nextOrder;

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  @Override
  public long wallClockMs() {
    return 1_800_000_000_000L + nowMs;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable action) {
    Task task = new Task(nowMs + Math.max(0, delayMs), nextOrder++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  /** Runs every task that is due within {@code durationMs}. */
  public void advanceTime(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.peek().dueMs() <= endMs) {
      Task task = tasks.remove();
      nowMs = task.dueMs();
      task.action().run();
    }
    nowMs = endMs;
  }
}
