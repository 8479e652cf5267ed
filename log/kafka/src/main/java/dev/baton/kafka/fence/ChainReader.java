package dev.baton.kafka.fence;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.fence.ChainHeader.Kind;
import dev.baton.log.LogMismatchException;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives one segment's records and its end from the shared log. Stateless. */
public record ChainReader(SharedLog log, SegmentId segment) {
  private static final int FIRST_SEARCH_WINDOW = 4;

  /** Returns at least one record. {@code endOffset} must be a confirmed end. */
  public CompletableFuture<List<SegmentRecord>> readRecords(
      long fromOffset, long endOffset, int maxBytes) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.failedFuture(createMismatch(endOffset - 1));
    }
    return log.read(fromOffset, endOffset)
        .thenCompose(page -> {
          List<SegmentRecord> records = new ArrayList<>();
          long byteCount = 0;
          for (ChainRecord record : page.selectRecords(segment)) {
            byteCount += record.payload().length;
            if (record.header().kind() == Kind.DATA
                && (records.isEmpty() || byteCount <= maxBytes)) {
              records.add(new SegmentRecord(record.offset(), record.payload()));
            }
          }
          return records.isEmpty()
              ? readRecords(page.nextOffset(), endOffset, maxBytes)
              : CompletableFuture.completedFuture(records);
        });
  }

  /** Appends a claim, and returns the final end. See {@link #findEnd} for {@code firstOffset}. */
  public CompletableFuture<Long> fenceSegment(long firstOffset) {
    return log.append(ChainHeader.ofClaim(segment), new byte[0])
        .thenCompose(claimOffset -> findEnd(firstOffset, claimOffset));
  }

  /**
   * Returns the end of the chain within the log below {@code logEnd}. It reads only the chain's
   * tail: the segment's last record, valid or not, names a confirmed one to start from.
   *
   * @param firstOffset an offset such that the segment's first record at or after it is confirmed
   */
  public CompletableFuture<Long> findEnd(long firstOffset, long logEnd) {
    return findConfirmedOffset(firstOffset, logEnd, FIRST_SEARCH_WINDOW)
        .thenCompose(confirmedOffset -> {
          AtomicReference<@Nullable ChainRecord> lastValid = new AtomicReference<>();
          return visitRecords(
                  confirmedOffset,
                  logEnd,
                  record -> {
                    ChainRecord previous = lastValid.get();
                    boolean isValid =
                        previous == null || record.header().continuesChain(previous.header());
                    lastValid.set(isValid ? record : previous);
                    return isValid;
                  })
              .thenApply(_ -> requireNonNull(lastValid.get()))
              .thenApply(last -> last.header().kind() == Kind.OPEN ? 0 : last.offset() + 1);
        });
  }

  /**
   * Passes the segment's records in a range to {@code visitor}, and returns false as soon as it
   * does.
   */
  CompletableFuture<Boolean> visitRecords(
      long fromOffset, long endOffset, Predicate<ChainRecord> visitor) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.completedFuture(true);
    }
    return log.read(fromOffset, endOffset)
        .thenCompose(page ->
            page.selectRecords(segment).stream().allMatch(visitor)
                ? visitRecords(page.nextOffset(), endOffset, visitor)
                : CompletableFuture.completedFuture(false));
  }

  /** Searches backward, in windows that double, for a record of the segment's writer. */
  private CompletableFuture<Long> findConfirmedOffset(
      long firstOffset, long windowEnd, long windowSize) {
    if (windowEnd <= firstOffset) {
      return CompletableFuture.failedFuture(createMismatch(firstOffset));
    }
    long windowStart = Math.max(firstOffset, windowEnd - windowSize);
    AtomicLong confirmedOffset = new AtomicLong(-1);
    return visitRecords(
            windowStart,
            windowEnd,
            record -> {
              if (record.header().kind() != Kind.CLAIM) {
                confirmedOffset.accumulateAndGet(record.header().confirmedOffset(), Math::max);
              }
              return true;
            })
        .thenCompose(_ ->
            confirmedOffset.get() < 0
                ? findConfirmedOffset(firstOffset, windowStart, windowSize * 2)
                : CompletableFuture.completedFuture(Math.max(firstOffset, confirmedOffset.get())));
  }

  private LogMismatchException createMismatch(long offset) {
    return new LogMismatchException(
        "the log has lost the record of segment %s at offset %d: it was shortened or replaced"
            .formatted(segment, offset));
  }
}
