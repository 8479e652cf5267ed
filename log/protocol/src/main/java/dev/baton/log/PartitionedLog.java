package dev.baton.log;

import java.util.concurrent.CompletableFuture;

/** The log as its producers and consumers use it, from any node. Thread-safe and non-blocking. */
public interface PartitionedLog {
  /**
   * Sends {@code batch} to the partition's writer, and holds and retries it, in order, through
   * handoffs and takeovers. Completes with a position at or before which the batch is durable.
   * After {@code timeoutMs} it fails with {@code UnavailableException}, and the outcome is unknown.
   */
  CompletableFuture<Position> appendBatch(int partition, Batch batch, long timeoutMs);

  /** Opens a cursor whose first batch is the first one after the prefix {@code from}. */
  PartitionCursor openCursor(int partition, Checkpoint from);

  /**
   * Saves the batch IDs above {@code fromSequence} that the query node {@code nodeName} has, for a
   * replica that will copy their events instead of reading them. Never fails. Calls for one
   * partition must not overlap.
   */
  default CompletableFuture<Void> copyBatchIds(int partition, String nodeName, long fromSequence) {
    return CompletableFuture.allOf();
  }
}
