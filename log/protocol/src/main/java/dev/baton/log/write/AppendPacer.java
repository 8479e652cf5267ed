package dev.baton.log.write;

import dev.baton.common.DeadlineTimer;
import dev.baton.common.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers the appends of a node's writers into bursts, which then share thread wake-ups, packets
 * and the log servers' fsyncs. A burst waits while more batches keep arriving, so its size follows
 * the load, and clients that wait for their acks are not held for nothing. A node with one batch at
 * a time appends at once. Confined to its loop.
 */
public final class AppendPacer {
  private static final long MIN_BURST_INTERVAL_MS = 10;
  private static final long MAX_BURST_INTERVAL_MS = 40;

  /** A burst is due once no batch has arrived for this long. */
  private static final long ARRIVAL_GAP_MS = 10;

  private final EventLoop loop;
  private final DeadlineTimer timer;
  private final Set<Runnable> waitingTasks = new LinkedHashSet<>();
  private long lastBurstMs;
  private long lastArrivalMs;
  private int unackedCount;

  /** When a batch last arrived while another was not yet acked. */
  private long lastOverlapMs;

  public AppendPacer(EventLoop loop) {
    this.loop = loop;
    this.timer = new DeadlineTimer(loop, this::runBurstIfDue);
    this.lastBurstMs = loop.monotonicMs() - MAX_BURST_INTERVAL_MS;
    this.lastArrivalMs = lastBurstMs;
    this.lastOverlapMs = lastBurstMs;
  }

  /** Notes that a writer has accepted a batch, whose {@code ack} will complete on the loop. */
  void recordArrival(CompletableFuture<?> ack) {
    lastArrivalMs = loop.monotonicMs();
    if (unackedCount++ > 0) {
      lastOverlapMs = lastArrivalMs;
    }
    ack.whenComplete((_, _) -> unackedCount--);
  }

  /** Runs {@code task} once in the next burst, however often it is submitted before that. */
  void runInNextBurst(Runnable task) {
    waitingTasks.add(task);
    timer.runNoLaterThan(getNextBurstMs());
  }

  private long getNextBurstMs() {
    if (loop.monotonicMs() - lastOverlapMs >= MAX_BURST_INTERVAL_MS) {
      return lastBurstMs;
    }
    return Math.clamp(
        lastArrivalMs + ARRIVAL_GAP_MS,
        lastBurstMs + MIN_BURST_INTERVAL_MS,
        lastBurstMs + MAX_BURST_INTERVAL_MS);
  }

  private void runBurstIfDue() {
    if (loop.monotonicMs() < getNextBurstMs()) {
      timer.runNoLaterThan(getNextBurstMs());
      return;
    }
    lastBurstMs = loop.monotonicMs();
    List<Runnable> tasks = List.copyOf(waitingTasks);
    waitingTasks.clear();
    tasks.forEach(Runnable::run);
  }
}
