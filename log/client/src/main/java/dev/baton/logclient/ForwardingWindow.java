package dev.baton.logclient;

import dev.baton.common.DeadlineTimer;
import dev.baton.common.EventLoop;
import dev.baton.common.ThroughputMeter;
import dev.baton.log.FullLinkException;
import dev.baton.logclient.PartitionForwarder.HeldBatch;
import dev.baton.logclient.protocol.LinkQueueProbe;
import dev.baton.logclient.protocol.WriterTransport;
import java.util.List;
import java.util.function.Consumer;

/**
 * Limits the bytes that this process has in flight to one writer node while the network is full, so
 * that the excess waits here, where it delays no heartbeat, probe or takeover. The limit applies
 * while acks keep arriving, all of them are late, and pings find a queue. Other acks make it grow
 * exponentially while batches wait, so that a slow log remains visible to the failure detectors. It
 * hardly grows during a stall, whose batches reach the link in one burst afterwards. Confined to
 * its loop.
 */
final class ForwardingWindow {
  private static final long CHECK_INTERVAL_MS = 100;

  /** The limit is what the writer acks in this time at its recent peak rate. */
  private static final long TARGET_LATENCY_MS = 250;

  /** Without CPU, an append is slow even if no other precedes it. */
  private static final long SATURATED_TARGET_LATENCY_MS = 400;

  private static final long MIN_LIMIT_BYTES = 8 << 10;

  /** Less than this in flight is no reason to send pings. */
  private static final long MIN_PROBED_BYTES = 16 << 10;

  private static final double GROWTH_PER_CHECK = 1.2;

  private static final double GROWTH_PER_CHECK_WITHOUT_ACKS = 1.02;

  private static final long MAX_ACK_GAP_MS = 500;

  /** The limit ends this long after the latest queue. */
  private static final long LIMIT_VALIDITY_MS = 10_000;

  /** The share of the limit that may be sent beyond it at each check of a stall. */
  private static final double TEST_BATCH_SHARE = 1.0 / 16;

  /** A batch that is sent later would probably be stored and yet refused, and so sent twice. */
  private static final long MAX_WAIT_MS = 3_500;

  /** While another writer is being replaced, an empty link makes each step of that faster. */
  private static final double FACTOR_DURING_FAILOVER = 0.25;

  private static final long MAX_FAILOVER_MS = 5_000;

  /** Tells the windows of one process that one of them has stalled on a full link. */
  static final class FailoverSignal {
    private long untilMs = Long.MIN_VALUE;
  }

  private final EventLoop loop;
  private final FailoverSignal failover;
  private final String writer;
  private final WriterTransport transport;
  private final LinkQueueProbe probe;
  private final Consumer<HeldBatch> sender;
  private final DeadlineTimer timer;
  private final ForwardingQueue queue = new ForwardingQueue();
  private final ThroughputMeter ackedBytes = new ThroughputMeter();

  private long bytesInFlight;

  /** Expired since the latest ack. The writer may still hold them, so they count as in flight. */
  private long expiredBytes;

  private double testBatchBytes;
  private long peakBytesPerSecond;
  private double limitBytes = Double.POSITIVE_INFINITY;
  private long busySinceMs;
  private long lastAckMs = Long.MIN_VALUE / 2;
  private long lastPromptAckMs = Long.MIN_VALUE / 2;
  private double limitFactor = Double.POSITIVE_INFINITY;
  private long limitExpiryMs = Long.MIN_VALUE;

  ForwardingWindow(
      EventLoop loop,
      FailoverSignal failover,
      String writer,
      WriterTransport transport,
      Consumer<HeldBatch> sender) {
    this.loop = loop;
    this.failover = failover;
    this.writer = writer;
    this.transport = transport;
    this.probe = transport.createQueueProbe(writer);
    this.sender = sender;
    this.timer = new DeadlineTimer(loop, this::updateLimit);
  }

  void addBatch(HeldBatch held) {
    if (queue.isEmpty() && hasCapacity()) {
      sendBatch(held);
    } else {
      queue.addBatch(held);
    }
    timer.runNoLaterThan(loop.monotonicMs() + CHECK_INTERVAL_MS);
  }

  /** Takes the waiting batches of {@code partition}, which must not reach the link all at once. */
  void takeBatches(ForwardingWindow previous, int partition) {
    List<HeldBatch> batches = previous.queue.removeBatches(held -> held.partition() == partition);
    if (!batches.isEmpty()) {
      long nowMs = loop.monotonicMs();
      resetFactor(nowMs);
      applyFactor(nowMs);
      batches.forEach(this::addBatch);
    }
  }

  private void sendBatch(HeldBatch held) {
    long sentMs = loop.monotonicMs();
    int byteCount = held.batch().payload().length;
    if (bytesInFlight == 0) {
      busySinceMs = sentMs;
    }
    bytesInFlight += byteCount;
    held.ack()
        .whenComplete((_, failure) -> {
          bytesInFlight -= byteCount;
          if (failure == null) {
            recordAck(byteCount, sentMs);
          } else if (loop.monotonicMs() >= held.deadlineMs()) {
            expiredBytes += byteCount;
          }
          if (!queue.isEmpty()) {
            // The forwarder that completes the ack is not reentrant.
            loop.execute(this::sendWaitingBatches);
          }
        });
    sender.accept(held);
  }

  private void recordAck(int byteCount, long sentMs) {
    lastAckMs = loop.monotonicMs();
    expiredBytes = 0;
    testBatchBytes = 0;
    ackedBytes.recordBytes(byteCount, lastAckMs);
    if (lastAckMs - sentMs < LinkQueueProbe.LATE_APPEND_MS) {
      lastPromptAckMs = lastAckMs;
    }
  }

  private boolean hasCapacity() {
    return bytesInFlight == 0 || bytesInFlight + expiredBytes < limitBytes;
  }

  private void sendWaitingBatches() {
    while (!queue.isEmpty() && hasCapacity()) {
      sendBatch(queue.takeBatch());
    }
  }

  /** Stalled partitions may fill the window, so a batch tests whether others still get acks. */
  private void sendTestBatch() {
    if (!queue.isEmpty()) {
      testBatchBytes += TEST_BATCH_SHARE * limitBytes;
      queue
          .takeSmallBatch((long) testBatchBytes)
          .ifPresent(held -> {
            testBatchBytes = 0;
            sendBatch(held);
          });
    }
  }

  private void resetFactor(long nowMs) {
    limitFactor = 1;
    limitExpiryMs = nowMs + LIMIT_VALIDITY_MS;
  }

  private void applyFactor(long nowMs) {
    // A rate that the limit itself has lowered must not lower the limit.
    peakBytesPerSecond =
        Math.max(
            queue.isEmpty() ? 0 : peakBytesPerSecond, ackedBytes.measurePeakBytesPerSecond(nowMs));
    long targetMs =
        transport.isEitherSaturated(writer) ? SATURATED_TARGET_LATENCY_MS : TARGET_LATENCY_MS;
    limitBytes = Math.max(MIN_LIMIT_BYTES, peakBytesPerSecond * targetMs / 1_000) * limitFactor;
  }

  private void updateLimit() {
    long nowMs = loop.monotonicMs();
    if (nowMs >= limitExpiryMs) {
      limitFactor = Double.POSITIVE_INFINITY;
    }
    if (bytesInFlight > 0 && nowMs - Math.max(lastAckMs, busySinceMs) > MAX_ACK_GAP_MS) {
      sendTestBatch();
      limitFactor *= GROWTH_PER_CHECK_WITHOUT_ACKS;
      if (nowMs < limitExpiryMs && nowMs - lastAckMs < MAX_FAILOVER_MS) {
        failover.untilMs = nowMs + 2 * CHECK_INTERVAL_MS;
      }
    } else if (nowMs < failover.untilMs && nowMs < limitExpiryMs) {
      limitFactor = FACTOR_DURING_FAILOVER;
    } else if (nowMs - lastAckMs <= MAX_ACK_GAP_MS
        && (bytesInFlight >= MIN_PROBED_BYTES || !queue.isEmpty())
        && lastAckMs - lastPromptAckMs >= CHECK_INTERVAL_MS
        && (probe.checkQueue() || probe.isPingOverdue())) {
      resetFactor(nowMs);
    } else if (!queue.isEmpty() && nowMs - lastAckMs <= CHECK_INTERVAL_MS) {
      limitFactor = Math.max(1, limitFactor * GROWTH_PER_CHECK);
    }
    applyFactor(nowMs);
    for (HeldBatch held :
        queue.removeBatches(waiting ->
            nowMs >= Math.min(waiting.deadlineMs(), waiting.arrivalMs() + MAX_WAIT_MS))) {
      held.ack().completeExceptionally(new FullLinkException(writer, nowMs - held.arrivalMs()));
    }
    sendWaitingBatches();
    if (bytesInFlight > 0) {
      timer.runNoLaterThan(nowMs + CHECK_INTERVAL_MS);
    }
  }
}
