package dev.baton.query.limits;

import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.scan.RowSelection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs all query work of a node on a fixed number of threads, so that the other cores stay free for
 * ingestion. It is a multilevel feedback queue: the more time a query has used, the lower its
 * priority, so a small query never waits for a large one to end. Within a level the oldest query
 * runs first, which keeps few large queries' state in memory at once. Thread-safe.
 */
public final class QueryScheduler implements Service {
  private static final long QUANTUM_NS = 2_000_000;
  private static final long[] LEVEL_LIMITS_NS = {10_000_000, 100_000_000, 1_000_000_000};
  private static final ThreadLocal<RowSelection> SELECTIONS =
      ThreadLocal.withInitial(RowSelection::new);

  /** Work that is divided into short steps, which never overlap. */
  @FunctionalInterface
  public interface Task {
    /** Runs one step with the thread's scratch space, and returns whether another follows. */
    boolean runStep(RowSelection rows);
  }

  private final ThreadPoolExecutor executor;
  private final AtomicLong groupCount = new AtomicLong();

  public QueryScheduler(int threadCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            Thread.ofPlatform().name("query-", 0).daemon().factory());
  }

  public int threadCount() {
    return executor.getCorePoolSize();
  }

  /** Returns a group without a time limit. */
  public TaskGroup createGroup() {
    return createGroup(Long.MAX_VALUE);
  }

  /** Returns a group whose tasks fail, instead of running another step, after {@code timeoutMs}. */
  public TaskGroup createGroup(long timeoutMs) {
    return new TaskGroup(TimeUnit.MILLISECONDS.toNanos(timeoutMs));
  }

  /** Interrupts no thread, because that would close a replica's file. */
  @Override
  public void close() {
    executor.shutdown();
  }

  /** The tasks of one query, which share a priority and fail together. */
  public final class TaskGroup {
    private final long arrivalOrder = groupCount.getAndIncrement();
    private final AtomicLong usedNs = new AtomicLong();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    private final long createdNs = System.nanoTime();
    private final long timeoutNs;

    private TaskGroup(long timeoutNs) {
      this.timeoutNs = timeoutNs;
    }

    /** Completes once no step of {@code task} runs or will run. */
    public CompletableFuture<Void> submitTask(Task task) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      enqueueQuantum(task, completion);
      return completion;
    }

    /** Fails each task before its next step. */
    public void cancelTasks(RuntimeException cause) {
      failure.compareAndSet(null, cause);
    }

    private long computeLevel() {
      int level = 0;
      while (level < LEVEL_LIMITS_NS.length && usedNs.get() >= LEVEL_LIMITS_NS[level]) {
        level++;
      }
      return level;
    }

    private void enqueueQuantum(Task task, CompletableFuture<Void> completion) {
      long level = computeLevel();
      try {
        executor.execute(
            new Quantum(level, arrivalOrder, () -> runQuantum(level, task, completion)));
      } catch (RejectedExecutionException e) {
        completion.completeExceptionally(new UnavailableException("the node is stopping", e));
      }
    }

    private void runQuantum(long queuedLevel, Task task, CompletableFuture<Void> completion) {
      if (computeLevel() > queuedLevel) {
        // Another task of the query has used up this level meanwhile.
        enqueueQuantum(task, completion);
        return;
      }
      long startNs = System.nanoTime();
      if (startNs - createdNs > timeoutNs) {
        cancelTasks(
            new UnavailableException("the query exceeded its time limit; shorten the time range"));
      }
      boolean hasNextStep = true;
      try {
        while (hasNextStep && failure.get() == null && System.nanoTime() - startNs < QUANTUM_NS) {
          hasNextStep = task.runStep(SELECTIONS.get());
        }
      } catch (RuntimeException e) {
        cancelTasks(e);
      }
      usedNs.addAndGet(System.nanoTime() - startNs);
      RuntimeException cause = failure.get();
      if (cause != null) {
        completion.completeExceptionally(cause);
      } else if (hasNextStep) {
        enqueueQuantum(task, completion);
      } else {
        completion.complete(null);
      }
    }
  }

  private record Quantum(long level, long arrivalOrder, Runnable action)
      implements Runnable, Comparable<Quantum> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(Quantum other) {
      return level != other.level
          ? Long.compare(level, other.level)
          : Long.compare(arrivalOrder, other.arrivalOrder);
    }
  }
}
