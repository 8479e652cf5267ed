package dev.baton.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next contiguous part of a partition. It may have no batch and only advance the checkpoint or
 * the freshness.
 *
 * @param boundaries the epoch ends that this read crossed, as the reader itself computed them
 * @param checkpoint the end of everything read so far
 * @param freshAsOfMs every batch acked before this time, on this process's monotonic clock, is
 *     below {@code checkpoint}; never decreases
 * @param gap sequences that this reader will never receive, because an operator abandoned their log
 *     cluster. It ends at {@code checkpoint}, and the result has no batch.
 */
public record ReadResult(
    List<LoggedBatch> batches,
    List<EpochBoundary> boundaries,
    Checkpoint checkpoint,
    long freshAsOfMs,
    @Nullable SequenceRange gap) {
  /** The freshness of a reader that has not yet reached the tail; safe to subtract from a time. */
  public static final long NEVER_FRESH = Long.MIN_VALUE / 2;

  public ReadResult(
      List<LoggedBatch> batches,
      List<EpochBoundary> boundaries,
      Checkpoint checkpoint,
      long freshAsOfMs) {
    this(batches, boundaries, checkpoint, freshAsOfMs, null);
  }
}
