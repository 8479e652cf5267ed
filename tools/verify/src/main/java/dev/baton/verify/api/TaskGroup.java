package dev.baton.verify.api;

import dev.baton.common.Service;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs tasks on virtual threads, and keeps the first failure so that no check ends silently. */
public final class TaskGroup implements Service {
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** Starts {@code task}, unless the group is closed. */
  public synchronized void startTask(Runnable task) {
    if (executor.isShutdown()) {
      return;
    }
    runningCount.incrementAndGet();
    executor.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        if (!executor.isShutdown()) {
          firstFailure.compareAndSet(null, e);
        }
      } finally {
        runningCount.decrementAndGet();
      }
    });
  }

  /** Runs {@code task} at a fixed rate from a random phase, and skips the runs that it misses. */
  public void repeatTask(Duration interval, Runnable task) {
    startTask(() -> {
      long dueNs = System.nanoTime() + ThreadLocalRandom.current().nextLong(interval.toNanos());
      while (true) {
        new Deadline(dueNs).sleepUntilExpired();
        if (Thread.currentThread().isInterrupted()) {
          return;
        }
        task.run();
        dueNs = Math.max(dueNs + interval.toNanos(), System.nanoTime());
      }
    });
  }

  /** Waits until no task runs or {@code deadline} expires, and throws if a task has failed. */
  public void awaitIdle(Deadline deadline) {
    deadline.pollUntil(runningCount::get, count -> count == 0);
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new IllegalStateException("a background task failed: " + failure, failure);
    }
  }

  /** Interrupts the tasks. */
  @Override
  public synchronized void close() {
    executor.shutdownNow();
  }
}
