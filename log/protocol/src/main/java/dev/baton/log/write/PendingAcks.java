package dev.baton.log.write;

import dev.baton.common.EventLoop;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Position;
import dev.baton.log.format.BinaryFields;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The batches that a writer has accepted and not yet acked, in order. Confined to its loop. */
final class PendingAcks {
  private record Entry(CompletableFuture<Position> ack, int byteCount, long acceptedMs) {}

  private final EventLoop loop;
  private final LinkedHashMap<BatchId, Entry> entries = new LinkedHashMap<>();
  private long byteCount;
  private long currentSecond;
  private long currentMaxLatencyMs;
  private long previousMaxLatencyMs;

  PendingAcks(EventLoop loop) {
    this.loop = loop;
  }

  long byteCount() {
    return byteCount;
  }

  Optional<CompletableFuture<Position>> findAck(BatchId id) {
    return Optional.ofNullable(entries.get(id)).map(Entry::ack);
  }

  CompletableFuture<Position> addBatch(Batch batch) {
    Entry entry =
        new Entry(new CompletableFuture<>(), BinaryFields.measureBatch(batch), loop.monotonicMs());
    entries.put(batch.id(), entry);
    byteCount += entry.byteCount();
    return entry.ack();
  }

  /** Acks the oldest {@code batchCount} batches. */
  void completeAcks(int batchCount, Position position) {
    currentMaxLatencyMs = Math.max(measureOldestWait(), currentMaxLatencyMs);
    for (int i = 0; i < batchCount; i++) {
      removeOldest().complete(position);
    }
  }

  void failAcks(Throwable failure) {
    while (!entries.isEmpty()) {
      removeOldest().completeExceptionally(failure);
    }
  }

  /** Returns the longest wait in this second and the previous one, unfinished waits included. */
  long getMaxLatencyMs() {
    return Math.max(measureOldestWait(), Math.max(currentMaxLatencyMs, previousMaxLatencyMs));
  }

  private CompletableFuture<Position> removeOldest() {
    Entry entry = entries.sequencedValues().removeFirst();
    byteCount -= entry.byteCount();
    return entry.ack();
  }

  /** Returns the age of the oldest batch, after rotating the maxima to the current second. */
  long measureOldestWait() {
    long nowMs = loop.monotonicMs();
    long second = nowMs / 1_000;
    if (second != currentSecond) {
      previousMaxLatencyMs = second == currentSecond + 1 ? currentMaxLatencyMs : 0;
      currentMaxLatencyMs = 0;
      currentSecond = second;
    }
    return entries.isEmpty() ? 0 : nowMs - entries.sequencedValues().getFirst().acceptedMs();
  }
}
