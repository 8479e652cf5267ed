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
 * while acks keep arriving, all of them are late, and pings find a queue. Otherwise it grows
 * exponentially, so that a fault remains visible to the failure detectors. Confined to its loop.
 */
final class ForwardingWindow {
  private static final long CHECK_INTERVAL_MS = 100;

  /** The limit is what the writer acks in this time at its recent peak rate. */
  private static final long TARGET_LATENCY_MS = 250;

  /** Without CPU, an append is slow even if no other precedes it. */
  private static final long SATURATED_TARGET_LATENCY_MS = 400;

  private static final long MIN_LIMIT_BYTES = 32 << 10;
  private static final double GROWTH_PER_CHECK = 1.2;

  /** What is sent during a stall reaches the link in one burst after it. */
  private static final double GROWTH_PER_CHECK_WITHOUT_ACKS = 1.02;

  private static final long MAX_ACK_GAP_MS = 500;

  /** A batch that is sent later would probably be stored and yet refused, and so sent twice. */
  private static final long MAX_WAIT_MS = 3_500;

  private final EventLoop loop;
  private final String writer;
  private final WriterTransport transport;
  private final LinkQueueProbe probe;
  private final Consumer<HeldBatch> sender;
  private final DeadlineTimer timer;
  private final ForwardingQueue queue = new ForwardingQueue();
  private final ThroughputMeter ackedBytes = new ThroughputMeter();

  private long bytesInFlight;
  private long peakBytesPerSecond;
  private double limitBytes = Double.POSITIVE_INFINITY;
  private long lastAckMs = Long.MIN_VALUE / 2;
  private long lastPromptAckMs = Long.MIN_VALUE / 2;
  private double limitFactor = Double.POSITIVE_INFINITY;

  ForwardingWindow(
      EventLoop loop, String writer, WriterTransport transport, Consumer<HeldBatch> sender) {
    this.loop = loop;
    this.writer = writer;
    this.transport = transport;
    this.probe = transport.createQueueProbe(writer);
    this.sender = sender;
    this.timer = new DeadlineTimer(loop, this::updateLimit);
  }

  void addBatch(HeldBatch held) {
    if (queue.isEmpty() && bytesInFlight < limitBytes) {
      sendBatch(held);
    } else {
      queue.addBatch(held);
    }
    timer.runNoLaterThan(loop.monotonicMs() + CHECK_INTERVAL_MS);
  }

  /** Removes the waiting batches of {@code partition}, and returns them in order. */
  List<HeldBatch> removeBatches(int partition) {
    return queue.removeBatches(held -> held.partition() == partition);
  }

  private void sendBatch(HeldBatch held) {
    long sentMs = loop.monotonicMs();
    int byteCount = held.batch().payload().length;
    bytesInFlight += byteCount;
    held.ack()
        .whenComplete((_, failure) -> {
          bytesInFlight -= byteCount;
          if (failure == null) {
            recordAck(byteCount, sentMs);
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
    ackedBytes.recordBytes(byteCount, lastAckMs);
    if (lastAckMs - sentMs < LinkQueueProbe.LATE_APPEND_MS) {
      lastPromptAckMs = lastAckMs;
    }
  }

  private void sendWaitingBatches() {
    while (!queue.isEmpty() && bytesInFlight < limitBytes) {
      sendBatch(queue.takeBatch());
    }
  }

  private void updateLimit() {
    long nowMs = loop.monotonicMs();
    if (nowMs - lastAckMs > MAX_ACK_GAP_MS) {
      // Stalled partitions may fill the window, so a batch tests whether others still get acks.
      queue.takeSmallBatch(MIN_LIMIT_BYTES).ifPresent(this::sendBatch);
      limitFactor *= GROWTH_PER_CHECK_WITHOUT_ACKS;
    } else if (2 * bytesInFlight >= MIN_LIMIT_BYTES
        && lastAckMs - lastPromptAckMs >= CHECK_INTERVAL_MS
        && probe.checkQueue()) {
      limitFactor = 1;
    } else {
      limitFactor *= GROWTH_PER_CHECK;
    }
    // A rate that the limit itself has lowered must not lower the limit.
    peakBytesPerSecond =
        Math.max(
            queue.isEmpty() ? 0 : peakBytesPerSecond, ackedBytes.measurePeakBytesPerSecond(nowMs));
    long targetMs =
        transport.isEitherSaturated(writer) ? SATURATED_TARGET_LATENCY_MS : TARGET_LATENCY_MS;
    limitBytes = Math.max(MIN_LIMIT_BYTES, peakBytesPerSecond * targetMs / 1_000) * limitFactor;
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
