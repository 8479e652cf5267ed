package dev.baton.kafka.client;

import dev.baton.kafka.fence.ChainAppender;
import dev.baton.log.segment.SegmentAppender;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Appends to a segment, and records its confirmed end in the metadata: periodically, and as soon as
 * an append fails. A fence can then tell that Kafka has lost confirmed records. Thread-safe.
 */
final class KafkaAppender implements SegmentAppender {
  /** Costs one metadata write for each active partition. */
  private static final long RECORDING_INTERVAL_MS = 10_000;

  private final KafkaSegment segment;
  private final ChainAppender chain;
  private final AtomicLong confirmedEnd = new AtomicLong();
  private final AtomicBoolean isRecordingScheduled = new AtomicBoolean();
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private volatile boolean isClosed;

  KafkaAppender(KafkaSegment segment, ChainAppender chain) {
    this.segment = segment;
    this.chain = chain;
  }

  @Override
  public CompletableFuture<Long> appendRecord(byte[] record) {
    return chain
        .appendRecord(record)
        .whenComplete((offset, failure) -> {
          if (failure == null) {
            confirmedEnd.accumulateAndGet(offset + 1, Math::max);
            scheduleRecording();
          } else if (!hasFailed.getAndSet(true)) {
            segment.recordConfirmedEnd(confirmedEnd.get());
          }
        });
  }

  @Override
  public CompletableFuture<Void> closeSegment() {
    isClosed = true;
    return chain
        .closeChain()
        .thenCompose(segment::recordEnd)
        .exceptionallyCompose(_ ->
            segment.recordConfirmedEnd(confirmedEnd.get()).thenCompose(_ -> segment.fenceSegment()))
        .thenAccept(_ -> {});
  }

  private void scheduleRecording() {
    if (!isRecordingScheduled.getAndSet(true)) {
      // The jitter spreads the writes of segments that were opened together.
      long delayMs =
          ThreadLocalRandom.current()
              .nextLong(RECORDING_INTERVAL_MS * 3 / 4, RECORDING_INTERVAL_MS);
      CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS)
          .execute(() -> {
            isRecordingScheduled.set(false);
            if (!isClosed) {
              segment.recordConfirmedEnd(confirmedEnd.get());
            }
          });
    }
  }
}
