package dev.baton.bookkeeper.client;

import dev.baton.common.MemoryPool;
import dev.baton.log.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the bytes of a client's unconfirmed appends, and sends the others later, in order.
 * Thread-safe.
 */
final class SendWindow {
  static final int MAX_BYTES =
      Math.clamp(
          MemoryPool.LOG_SEND_BUFFERS.limitBytes() / 3,
          3 * SegmentStore.MAX_RECORD_BYTES,
          32 << 20);

  private record Append(int sizeBytes, Runnable sender) {}

  /** Bounded by the appends that writers have outstanding. */
  private final Queue<Append> waiting = new ArrayDeque<>();

  private long bytesInFlight;
  private boolean isPaused;

  /**
   * Runs {@code sender}, which must not block, once it fits. It must lead to {@link #releaseBytes}.
   */
  synchronized void submitAppend(int sizeBytes, Runnable sender) {
    waiting.add(new Append(sizeBytes, sender));
    sendWaiting();
  }

  synchronized void releaseBytes(int sizeBytes) {
    bytesInFlight -= sizeBytes;
    sendWaiting();
  }

  /** While {@code isPaused}, every append waits. */
  synchronized void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    sendWaiting();
  }

  private void sendWaiting() {
    while (!isPaused
        && !waiting.isEmpty()
        && bytesInFlight + waiting.element().sizeBytes() <= MAX_BYTES) {
      Append append = waiting.remove();
      bytesInFlight += append.sizeBytes();
      append.sender().run();
    }
  }
}
