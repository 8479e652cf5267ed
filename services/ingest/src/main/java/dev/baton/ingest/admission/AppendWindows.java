package dev.baton.ingest.admission;

import static java.util.Objects.requireNonNull;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.common.Futures;
import dev.baton.common.MemoryPool;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.FullLinkException;
import dev.baton.log.Position;
import dev.baton.log.map.FencedLog;
import dev.baton.log.map.StaleMapException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntSupplier;

/**
 * Limits the bytes that an environment has in flight to one partition. The log serves batches in
 * order of arrival, so when it is the bottleneck a backlog must wait here, where it delays no other
 * environment. Thread-safe; the {@link RequestMemoryPool} bounds the waiting batches.
 */
public final class AppendWindows implements FencedLog {
  /** At an ack latency of 50 ms, this allows about 170,000 events/s per node and partition. */
  static final int MIN_WINDOW_BYTES = 1 << 20;

  /**
   * The sum over a few nodes. It allows 200,000 events/s per partition at the ack gate's 250 ms.
   */
  private static final int MAX_CLUSTER_WINDOW_BYTES = 9 << 20;

  /** All environments share a writer node's queue, which must hold this many windows. */
  private static final int MIN_WINDOWS_PER_QUEUE = 16;

  /** A batch sent with less time would probably be stored and yet refused, and so sent twice. */
  private static final long MIN_APPEND_TIMEOUT_MS = 500;

  private record Key(int environmentId, int partition) {}

  private record Waiter(int sizeBytes, CompletableFuture<Boolean> isAdmitted) {}

  private record SentBatch(long sentMs, CompletableFuture<Position> ack) {}

  private static final class Window {
    final Deque<Waiter> waiters = new ArrayDeque<>(0);
    long usedBytes;
  }

  private final FencedLog log;
  private final IntSupplier ingestNodeCount;
  private final long clusterWindowBytes;
  private final Map<Key, Window> windows = new HashMap<>();

  /** In the order of sending. The first one's timeout bounds the length. */
  private final Deque<SentBatch> sentBatches = new ArrayDeque<>();

  public AppendWindows(FencedLog log, IntSupplier ingestNodeCount, long heapBytes) {
    this.clusterWindowBytes =
        Math.min(
            MAX_CLUSTER_WINDOW_BYTES,
            MemoryPool.UNCONFIRMED_BATCHES.limitBytes(heapBytes) / MIN_WINDOWS_PER_QUEUE);
    this.log = log;
    this.ingestNodeCount = ingestNodeCount;
  }

  /** Fails with a 429 if the batch was never sent, and with a 503 if it may have been stored. */
  @Override
  public CompletableFuture<Position> appendBatch(
      int partition, Batch batch, long mapVersion, long timeoutMs) {
    long deadlineMs = ThreadEventLoop.readMonotonicMs() + timeoutMs;
    Key key = new Key(batch.environmentId(), partition);
    return reserveBytes(key, batch.payload().length)
        .completeOnTimeout(false, timeoutMs - MIN_APPEND_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .thenCompose(isAdmitted ->
            isAdmitted
                ? sendBatch(key, batch, mapVersion, deadlineMs - ThreadEventLoop.readMonotonicMs())
                : CompletableFuture.failedFuture(
                    new BatonException(
                        ErrorCode.THROTTLED,
                        "the environment sends more than partition " + partition + " confirms")));
  }

  @Override
  public CompletableFuture<Lookup> findBatch(
      int partition,
      int environmentId,
      BatchId id,
      int eventCount,
      long mapVersion,
      long timeoutMs) {
    return log.findBatch(partition, environmentId, id, eventCount, mapVersion, timeoutMs);
  }

  /** Returns the age of the oldest batch that was sent and has no outcome yet, or 0. */
  public synchronized long measureOldestWaitMs() {
    removeFinishedBatches();
    return sentBatches.isEmpty()
        ? 0
        : ThreadEventLoop.readMonotonicMs() - sentBatches.getFirst().sentMs();
  }

  private synchronized void recordSentBatch(CompletableFuture<Position> ack) {
    removeFinishedBatches();
    sentBatches.add(new SentBatch(ThreadEventLoop.readMonotonicMs(), ack));
  }

  private void removeFinishedBatches() {
    while (!sentBatches.isEmpty() && sentBatches.getFirst().ack().isDone()) {
      sentBatches.remove();
    }
  }

  private CompletableFuture<Position> sendBatch(
      Key key, Batch batch, long mapVersion, long timeoutMs) {
    // After a pause of the process, an expired batch could arrive outside the deduplication window.
    CompletableFuture<Position> appended =
        timeoutMs > 0
            ? log.appendBatch(key.partition(), batch, mapVersion, timeoutMs)
            : CompletableFuture.failedFuture(new TimeoutException());
    recordSentBatch(appended);
    return appended.handle((position, failure) -> {
      releaseBytes(key, batch.payload().length);
      if (failure != null) {
        if (Futures.unwrapCause(failure) instanceof FullLinkException unsent) {
          throw new BatonException(ErrorCode.THROTTLED, String.valueOf(unsent.getMessage()));
        }
        throw Futures.unwrapCause(failure) instanceof BatonException refusal
                && (refusal instanceof StaleMapException || refusal.code() == ErrorCode.THROTTLED)
            ? refusal
            : new UnavailableException(
                "partition " + key.partition() + " did not confirm the batch; send it again",
                Futures.unwrapCause(failure));
      }
      return position;
    });
  }

  private synchronized CompletableFuture<Boolean> reserveBytes(Key key, int sizeBytes) {
    Window window = windows.computeIfAbsent(key, _ -> new Window());
    if (window.waiters.isEmpty() && hasCapacity(window)) {
      window.usedBytes += sizeBytes;
      return CompletableFuture.completedFuture(true);
    }
    window.waiters.add(new Waiter(sizeBytes, new CompletableFuture<>()));
    return window.waiters.getLast().isAdmitted();
  }

  private boolean hasCapacity(Window window) {
    return window.usedBytes < MIN_WINDOW_BYTES
        || window.usedBytes * Math.max(1, ingestNodeCount.getAsInt()) < clusterWindowBytes;
  }

  private void releaseBytes(Key key, int sizeBytes) {
    for (Waiter waiter : transferBytes(key, sizeBytes)) {
      if (!waiter.isAdmitted().complete(true)) {
        releaseBytes(key, waiter.sizeBytes());
      }
    }
  }

  /** Frees {@code sizeBytes}, and returns the waiters for which it has reserved bytes instead. */
  private synchronized List<Waiter> transferBytes(Key key, int sizeBytes) {
    Window window = requireNonNull(windows.get(key));
    window.usedBytes -= sizeBytes;
    List<Waiter> admitted = new ArrayList<>();
    while (!window.waiters.isEmpty() && hasCapacity(window)) {
      Waiter waiter = window.waiters.remove();
      if (!waiter.isAdmitted().isDone()) {
        window.usedBytes += waiter.sizeBytes();
        admitted.add(waiter);
      }
    }
    if (window.usedBytes == 0) {
      windows.remove(key);
    }
    return admitted;
  }
}
