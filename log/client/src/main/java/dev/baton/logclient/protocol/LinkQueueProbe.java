package dev.baton.logclient.protocol;

import dev.baton.common.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells a full link from a slow log cluster: only the former also delays pings between ingest
 * nodes. It pings only while it is asked. Confined to the loop.
 */
public final class LinkQueueProbe {
  /** While appends are faster than this, no queue matters. */
  public static final long LATE_APPEND_MS = 150;

  private static final long MIN_QUEUE_DELAY_MS = 10;

  /** Lack of CPU delays a ping to this process itself as much as one to a peer. */
  private static final int LOOPBACK_FACTOR = 2;

  private static final long PING_INTERVAL_MS = 90;
  private static final long MAX_RESULT_AGE_MS = 1_000;

  /** A single late ping may have met a garbage collection. */
  private static final int MIN_LATE_PING_COUNT = 2;

  private final EventLoop loop;
  private final Supplier<CompletableFuture<?>> pinger;
  private final Supplier<CompletableFuture<?>> loopbackPinger;
  private final LongSupplier idleRoundTripMs;
  private boolean isPinging;
  private CompletableFuture<Long> loopbackMs = new CompletableFuture<>();
  private long sentMs = Long.MIN_VALUE / 2;
  private long replyMs = Long.MIN_VALUE / 2;

  /** One bit for each of the latest three pings, which is set if that was late. */
  private int lateBits;

  LinkQueueProbe(
      EventLoop loop,
      Supplier<CompletableFuture<?>> pinger,
      Supplier<CompletableFuture<?>> loopbackPinger,
      LongSupplier idleRoundTripMs) {
    this.loop = loop;
    this.pinger = pinger;
    this.loopbackPinger = loopbackPinger;
    this.idleRoundTripMs = idleRoundTripMs;
  }

  /** Returns whether recent pings were late, and lack of CPU does not explain that. */
  public boolean checkQueue() {
    long nowMs = loop.monotonicMs();
    if (!isPinging && nowMs - sentMs >= PING_INTERVAL_MS) {
      if (nowMs - replyMs > MAX_RESULT_AGE_MS) {
        lateBits = 0;
      }
      isPinging = true;
      sentMs = nowMs;
      long minLateMs = idleRoundTripMs.getAsLong() + MIN_QUEUE_DELAY_MS;
      loopbackMs = loopbackPinger.get().thenApply(_ -> loop.monotonicMs() - nowMs);
      loop.onCompletion(
          pinger
              .get()
              .thenApply(_ -> loop.monotonicMs() - nowMs)
              .thenCombine(
                  loopbackMs, (remote, local) -> remote >= minLateMs + LOOPBACK_FACTOR * local),
          this::recordPing,
          _ -> recordPing(false));
    }
    return Integer.bitCount(lateBits) >= MIN_LATE_PING_COUNT;
  }

  /** Returns whether the latest ping is still unanswered, and lack of CPU does not explain that. */
  public boolean isPingOverdue() {
    return isPinging
        && loopbackMs.state() == Future.State.SUCCESS
        && loop.monotonicMs() - sentMs
            >= idleRoundTripMs.getAsLong()
                + LATE_APPEND_MS
                + LOOPBACK_FACTOR * loopbackMs.resultNow();
  }

  private void recordPing(boolean isLate) {
    isPinging = false;
    replyMs = loop.monotonicMs();
    lateBits = ((lateBits << 1) | (isLate ? 1 : 0)) & 0b111;
  }
}
