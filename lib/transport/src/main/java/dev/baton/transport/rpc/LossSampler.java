package dev.baton.transport.rpc;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which calls of one connection wait for a retransmission. It samples only small calls
 * that have the connection to themselves: large ones lose packets on any full link, and TCP also
 * retransmits pipelined ones whose ack is merely delayed. Confined to the loop.
 */
public final class LossSampler {
  private static final int MAX_REQUEST_BYTES = 4 << 10;

  /** Each sample costs a system call and a timer. */
  private static final long MIN_INTERVAL_MS = 90;

  private final EventLoop loop;
  private final LossHistory history;
  private final LongSupplier retransmissionCount;
  private boolean isAwaitingReply;

  /** Set until the sample is recorded. */
  private @Nullable Cancellable timeout;

  private long sentMs = Long.MIN_VALUE / 2;
  private long retransmissionCountAtSend;

  public LossSampler(EventLoop loop, LossHistory history, LongSupplier retransmissionCount) {
    this.loop = loop;
    this.history = history;
    this.retransmissionCount = retransmissionCount;
  }

  /** {@code isConnectionIdle}: the connection is established, and has no other unanswered call. */
  public void recordRequest(int requestBytes, boolean isConnectionIdle) {
    cancelTimeout();
    isAwaitingReply =
        isConnectionIdle
            && requestBytes <= MAX_REQUEST_BYTES
            && loop.monotonicMs() - sentMs >= MIN_INTERVAL_MS;
    if (isAwaitingReply) {
      sentMs = loop.monotonicMs();
      retransmissionCountAtSend = retransmissionCount.getAsLong();
      timeout = loop.schedule(LossHistory.SAMPLE_TIMEOUT_MS, this::finishSample);
    }
  }

  public void recordReply() {
    if (isAwaitingReply) {
      isAwaitingReply = false;
      finishSample();
      history.recordReply(loop.monotonicMs());
    }
  }

  private void finishSample() {
    if (timeout != null) {
      cancelTimeout();
      long nowMs = loop.monotonicMs();
      history.recordSample(
          sentMs,
          nowMs,
          nowMs - sentMs >= LossHistory.MIN_RETRANSMISSION_DELAY_MS
              && retransmissionCount.getAsLong() > retransmissionCountAtSend);
    }
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel();
      timeout = null;
    }
  }
}
