package dev.baton.log.read;

import dev.baton.common.EventLoop;
import dev.baton.common.TransferPacer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the reads that a process has in flight. A read at the tail waits only for other reads at
 * the tail. Reads that catch up have a small share of their own, and use whatever the tail leaves;
 * a fixed rate limit below the arrival rate would leave a reader behind for good. Each source of
 * records is counted apart, so that a dead one delays no other. Confined to its loop.
 */
public final class ReadScheduler {
  /** The size limit of a read without priority, unless its first record is larger. */
  static final int MAX_READ_BYTES = 1 << 20;

  static final int MAX_READ_COUNT = 48;
  static final int RESERVED_CATCH_UP_READ_COUNT = 8;

  private final EventLoop loop;
  private final TransferPacer pacer;
  private final Map<String, SourceQueues> queuesBySource = new HashMap<>();

  /** Creates a scheduler that learns of no full link. */
  public ReadScheduler(EventLoop loop) {
    this(loop, new TransferPacer(loop::monotonicMs, _ -> {}));
  }

  /** Reads that catch up yield to appends as {@code pacer} says. */
  public ReadScheduler(EventLoop loop, TransferPacer pacer) {
    this.loop = loop;
    this.pacer = pacer;
  }

  /** Returns whether reads that catch up are slow on purpose. */
  boolean isYielding() {
    return pacer.isYielding();
  }

  public <T> CompletableFuture<T> scheduleRead(
      String sourceName, boolean isCatchingUp, Supplier<CompletableFuture<T>> read) {
    SourceQueues queues =
        queuesBySource.computeIfAbsent(
            sourceName, _ -> new SourceQueues(new ReadQueue(), new ReadQueue(), pacer));
    ReadQueue queue = isCatchingUp ? queues.catchUp() : queues.tail();
    CompletableFuture<Void> permit = new CompletableFuture<>();
    CompletableFuture<Long> startMs = permit.thenApply(_ -> loop.monotonicMs());
    CompletableFuture<T> result = startMs.thenCompose(_ -> read.get());
    loop.onCompletion(
        result,
        _ -> {
          long pauseMs =
              isCatchingUp ? pacer.computePauseMs(loop.monotonicMs() - startMs.resultNow()) : 0;
          if (pauseMs == 0) {
            queues.finishRead(queue);
          } else {
            loop.schedule(pauseMs, () -> queues.finishRead(queue));
          }
        },
        _ -> queues.finishRead(queue));
    queue.waiters.add(permit);
    queues.startReads();
    return result;
  }

  private record SourceQueues(ReadQueue tail, ReadQueue catchUp, TransferPacer pacer) {
    void finishRead(ReadQueue queue) {
      queue.inFlightCount--;
      startReads();
    }

    void startReads() {
      tail.startReadsUpTo(MAX_READ_COUNT);
      if (!catchUp.waiters.isEmpty()) {
        catchUp.startReadsUpTo(
            pacer.limitConcurrency(
                Math.max(RESERVED_CATCH_UP_READ_COUNT, MAX_READ_COUNT - tail.inFlightCount)));
      }
    }
  }

  /** Holds at most one waiter for each reader. */
  private static final class ReadQueue {
    final Queue<CompletableFuture<Void>> waiters = new ArrayDeque<>();
    int inFlightCount;

    void startReadsUpTo(int maxInFlightCount) {
      while (inFlightCount < maxInFlightCount && !waiters.isEmpty()) {
        inFlightCount++;
        waiters.remove().complete(null);
      }
    }
  }
}
