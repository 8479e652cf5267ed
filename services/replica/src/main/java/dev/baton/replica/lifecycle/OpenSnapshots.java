package dev.baton.replica.lifecycle;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of batches that are flushed, but that slow queries' snapshots still refer to. A
 * snapshot expires once the node has flushed {@code limitBytes} since it was opened. Thread-safe.
 */
final class OpenSnapshots {
  private final long limitBytes;
  private final AtomicLong flushedBytes = new AtomicLong();
  private final Map<ReplicaSnapshot, Long> flushedBytesAtOpen = new ConcurrentHashMap<>();

  OpenSnapshots(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addSnapshot(ReplicaSnapshot snapshot) {
    flushedBytesAtOpen.put(snapshot, flushedBytes.get());
  }

  void removeSnapshot(ReplicaSnapshot snapshot) {
    flushedBytesAtOpen.remove(snapshot);
  }

  void recordFlush(long byteCount) {
    long totalBytes = flushedBytes.addAndGet(byteCount);
    flushedBytesAtOpen.forEach((snapshot, bytesAtOpen) -> {
      if (totalBytes - bytesAtOpen > limitBytes) {
        snapshot.releaseTail();
      }
    });
  }
}
