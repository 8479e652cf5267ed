package dev.baton.log;

import dev.baton.common.Service;
import java.util.concurrent.CompletableFuture;

/** Reads one partition in order, through any number of epochs. Callable from any thread. */
public interface PartitionCursor extends Service {
  /**
   * Completes with the next few MiB at most, or one larger batch; about once a second on an idle
   * partition. At most one call may be outstanding. Transient faults are retried without limit. It
   * fails only with {@link LogMismatchException} or {@code UnsupportedVersionException}, or by
   * cancellation after {@link #close()}. It completes on a shared thread, so callers move heavy
   * work to their own.
   */
  CompletableFuture<ReadResult> readNext();

  /**
   * Notes that a replica has made the records below {@code position} durable. From the first call
   * on, the writer keeps all later ones in memory, so the caller must obey {@link
   * #isFlushRequested}.
   */
  default void setFlushedPosition(Position position) {}

  /**
   * Makes the IDs of the batches that were read from {@code fromSequence} on durable, as a replica
   * must before it commits their events. Never fails.
   */
  default CompletableFuture<Void> saveBatchIds(long fromSequence) {
    return CompletableFuture.allOf();
  }

  /** Returns whether the writer needs the flushed position to advance, to free memory. */
  default boolean isFlushRequested() {
    return false;
  }
}
