package dev.baton.log;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.ThreadEventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A thread-safe log without replication. Each batch takes one offset, and its append is complete
 * when it is returned. An idle cursor returns an empty result every 100 ms.
 */
public final class InMemoryPartitionedLog implements PartitionedLog {
  private static final EventLoop SHARED_LOOP = new ThreadEventLoop("in-memory-log");
  private static final long IDLE_READ_MS = 100;
  private static final int MAX_READ_BYTES = 4 << 20;

  /** A batch or the end of an epoch, and the checkpoint after it. */
  private record Entry(
      Position position, LoggedBatch batch, EpochBoundary boundary, Checkpoint after) {}

  private static final class Partition {
    final NavigableMap<Position, Entry> entries = new TreeMap<>();
    final Set<BatchId> batchIds = new HashSet<>();
    final Set<Cursor> cursors = new LinkedHashSet<>();
    Checkpoint end = Checkpoint.START;
    volatile Position flushedPosition;
  }

  private final EventLoop loop;
  private final Map<Integer, Partition> partitions = new HashMap<>();

  private volatile boolean requestsFlushes;

  /** Creates a log in real time. */
  public InMemoryPartitionedLog() {
    this(SHARED_LOOP);
  }

  /** Creates a log that takes its clocks from {@code loop}, and completes reads on it. */
  public InMemoryPartitionedLog(EventLoop loop) {
    this.loop = loop;
  }

  /** Makes every cursor request flushes from now on. */
  public void requestFlushes() {
    requestsFlushes = true;
  }

  /** Returns whether a cursor of {@code partition} has reported a flush up to its end. */
  public synchronized boolean isFlushed(int partition) {
    Partition state = getPartition(partition);
    return state.end.position().equals(state.flushedPosition);
  }

  @Override
  public synchronized CompletableFuture<Position> appendBatch(
      int partition, Batch batch, long timeoutMs) {
    Partition state = getPartition(partition);

    if (state.batchIds.add(batch.id())) {
      Position position = state.end.position();
      Checkpoint after =
          new Checkpoint(
              new Position(position.epoch(), position.offset() + 1),
              state.end.sequence() + batch.eventCount(),
              RunningChecksum.extendChecksum(state.end.checksum(), batch));
      addEntry(
          state,
          new Entry(
              position,
              new LoggedBatch(position, state.end.sequence(), loop.wallClockMs(), batch),
              null,
              after));
    }
    return CompletableFuture.completedFuture(state.entries.lastKey());
  }

  @Override
  public synchronized PartitionCursor openCursor(int partition, Checkpoint from) {
    Cursor cursor = new Cursor(getPartition(partition), from);
    getPartition(partition).cursors.add(cursor);
    return cursor;
  }

  /** Ends the current epoch of {@code partition}, as a handoff does. */
  public synchronized EpochBoundary startEpoch(int partition) {
    Checkpoint end = getEnd(partition);
    EpochBoundary boundary =
        new EpochBoundary(end.position().epoch(), end.sequence(), end.checksum());
    Checkpoint after =
        new Checkpoint(new Position(boundary.epoch() + 1, 0), end.sequence(), end.checksum());
    addEntry(getPartition(partition), new Entry(end.position(), null, boundary, after));
    return boundary;
  }

  public synchronized Checkpoint getEnd(int partition) {
    return getPartition(partition).end;
  }

  public synchronized List<LoggedBatch> listBatches(int partition) {
    return getPartition(partition).entries.values().stream()
        .map(Entry::batch)
        .filter(Objects::nonNull)
        .toList();
  }

  private Partition getPartition(int partition) {
    return partitions.computeIfAbsent(partition, _ -> new Partition());
  }

  private void addEntry(Partition state, Entry entry) {
    state.entries.put(entry.position(), entry);
    state.end = entry.after();
    state.cursors.forEach(cursor -> cursor.scheduleRead(0));
  }

  private final class Cursor implements PartitionCursor {
    private final Partition state;
    private Checkpoint checkpoint;
    private long freshAsOfMs = ReadResult.NEVER_FRESH;
    private CompletableFuture<ReadResult> pendingRead;
    private Cancellable timer = () -> {};

    Cursor(Partition state, Checkpoint from) {
      this.state = state;
      this.checkpoint = from;
    }

    @Override
    public void setFlushedPosition(Position position) {
      state.flushedPosition = position;
    }

    @Override
    public boolean isFlushRequested() {
      return requestsFlushes;
    }

    @Override
    public CompletableFuture<ReadResult> readNext() {
      synchronized (InMemoryPartitionedLog.this) {
        if (pendingRead != null) {
          throw new IllegalStateException("a read is already outstanding");
        }
        pendingRead = new CompletableFuture<>();
        boolean isIdle = checkpoint.equals(state.end) && freshAsOfMs != ReadResult.NEVER_FRESH;
        scheduleRead(isIdle ? IDLE_READ_MS : 0);
        return pendingRead;
      }
    }

    @Override
    public void close() {
      synchronized (InMemoryPartitionedLog.this) {
        state.cursors.remove(this);
        scheduleRead(0);
      }
    }

    void scheduleRead(long delayMs) {
      if (pendingRead != null) {
        timer.cancel();
        timer = loop.schedule(delayMs, () -> takeCompletion().run());
      }
    }

    /** Returns what completes the outstanding read, to be run outside the lock. */
    private Runnable takeCompletion() {
      synchronized (InMemoryPartitionedLog.this) {
        CompletableFuture<ReadResult> read = pendingRead;
        boolean isOpen = state.cursors.contains(this);
        if (read == null) {
          return () -> {};
        }
        pendingRead = null;
        if (!isOpen) {
          return () -> read.cancel(false);
        }
        Map.Entry<Position, Entry> previous = state.entries.lowerEntry(checkpoint.position());
        if (!checkpoint.equals(previous == null ? Checkpoint.START : previous.getValue().after())) {
          return () ->
              read.completeExceptionally(
                  new LogMismatchException("the log does not continue " + checkpoint));
        }
        ReadResult result = readEntries();
        return () -> read.complete(result);
      }
    }

    private ReadResult readEntries() {
      List<LoggedBatch> batches = new ArrayList<>();
      List<EpochBoundary> boundaries = new ArrayList<>();
      long byteCount = 0;
      for (Entry entry : state.entries.tailMap(checkpoint.position()).values()) {
        if (byteCount >= MAX_READ_BYTES) {
          break;
        }
        if (entry.batch() == null) {
          boundaries.add(entry.boundary());
        } else {
          batches.add(entry.batch());
          byteCount += entry.batch().batch().payload().length;
        }
        checkpoint = entry.after();
      }
      if (checkpoint.equals(state.end)) {
        freshAsOfMs = loop.monotonicMs();
      }
      return new ReadResult(batches, boundaries, checkpoint, freshAsOfMs);
    }
  }
}
