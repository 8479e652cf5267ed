package dev.baton.kafka.fence;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.kafka.fence.ChainHeader.Kind;
import dev.baton.log.LogMismatchException;
import dev.baton.log.segment.SegmentId;
import java.util.concurrent.CompletableFuture;

/** Writes a segment's chain, and confirms each record that no claim precedes. Thread-safe. */
public final class ChainAppender {
  private final SharedLog log;
  private final SegmentId segment;
  private final long openOffset;
  private long nextIndex = 1;

  /**
   * The offset of the last record once it is confirmed. A failure passes on to all later records.
   */
  private CompletableFuture<Long> lastConfirmation;

  private volatile long confirmedOffset;

  private ChainAppender(SharedLog log, SegmentId segment, long openOffset) {
    this.log = log;
    this.segment = segment;
    this.openOffset = openOffset;
    confirmedOffset = openOffset;
    lastConfirmation = CompletableFuture.completedFuture(openOffset);
  }

  /** Appends the {@code OPEN} record. Claims that precede it do not count. */
  public static CompletableFuture<ChainAppender> openChain(SharedLog log, SegmentId segment) {
    return log.append(new ChainHeader(Kind.OPEN, segment, 0, 0), new byte[0])
        .thenApply(offset -> new ChainAppender(log, segment, offset));
  }

  public long getOpenOffset() {
    return openOffset;
  }

  /** Has the contract of {@link SegmentAppender#appendRecord}. */
  public synchronized CompletableFuture<Long> appendRecord(byte[] payload) {
    CompletableFuture<Long> stored =
        lastConfirmation.isCompletedExceptionally()
            ? lastConfirmation
            : log.append(
                new ChainHeader(Kind.DATA, segment, nextIndex++, confirmedOffset), payload);
    CompletableFuture<Long> result = new CompletableFuture<>();
    lastConfirmation =
        lastConfirmation
            .thenCompose(
                previousOffset -> stored.thenCompose(offset -> checkGap(previousOffset, offset)))
            .whenComplete((offset, failure) -> {
              if (failure == null) {
                confirmedOffset = offset;
                result.complete(offset);
              } else {
                Throwable cause = Futures.unwrapCause(failure);
                result.completeExceptionally(
                    new UnavailableException(
                        "cannot append to segment " + segment + ": " + cause.getMessage(), cause));
              }
            });
    return result;
  }

  /** Refuses further records. Completes with the final end, unless an append has failed. */
  public synchronized CompletableFuture<Long> closeChain() {
    CompletableFuture<Long> end =
        lastConfirmation.thenApply(offset -> offset == openOffset ? 0 : offset + 1);
    lastConfirmation = CompletableFuture.failedFuture(new UnavailableException("it is closed"));
    return end;
  }

  /** Reads the offsets between two records of the chain. Consecutive offsets need no read. */
  private CompletableFuture<Long> checkGap(long previousOffset, long offset) {
    if (offset <= previousOffset) {
      throw new LogMismatchException(
          "the log assigned offset %d after offset %d: it was shortened or replaced"
              .formatted(offset, previousOffset));
    }
    return new ChainReader(log, segment)
        .visitRecords(previousOffset + 1, offset, _ -> false)
        .thenApply(isUnbroken -> {
          if (!isUnbroken) {
            throw new UnavailableException("it is fenced");
          }
          return offset;
        });
  }
}
