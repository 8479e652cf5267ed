package dev.baton.consumer;

import dev.baton.log.LogMismatchException;
import dev.baton.log.SequenceRange;
import java.util.Optional;

/**
 * Where a consumer's results go. Each event takes effect exactly once if the sink stores its
 * results and the checkpoint atomically. One thread makes all calls, and none after a call has
 * thrown.
 *
 * @param <E> the checked exception of the sink's storage
 */
public interface TransactionalSink<E extends Exception> {
  /** Discards any uncommitted results, and returns the last committed checkpoint. Called first. */
  Optional<byte[]> recoverCheckpoint() throws E;

  /** Adds a batch to the open transaction. The batches of one partition arrive in order. */
  void processBatch(EventBatch batch) throws E;

  /**
   * Adds to the open transaction that the sequences {@code gap} of {@code partition} will never
   * arrive, because an operator abandoned their log cluster. By default the consumer stops, so that
   * no sink skips events unawares.
   */
  default void processGap(int partition, SequenceRange gap) throws E {
    throw new LogMismatchException(
        "sequences %s of partition %d were abandoned; override TransactionalSink.processGap to continue without them"
            .formatted(gap, partition));
  }

  /**
   * Durably stores {@code checkpoint} together with the results of all batches since the previous
   * commit.
   */
  void commitTransaction(byte[] checkpoint) throws E;
}
