package dev.baton.logclient;

import dev.baton.log.format.IdRun;
import dev.baton.logclient.protocol.AbandonMethods;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the batch IDs of a query node's flushes across its restarts. Thread-safe and non-blocking.
 */
public interface BatchIdStore {
  /**
   * Adds {@code runs} durably, and removes those that are a deduplication window older. Never
   * fails, because a flush must not depend on it. Calls for one partition do not overlap.
   *
   * @param elapsedMs for how long this process has been reading the partition
   */
  CompletableFuture<Void> saveRuns(int partition, List<IdRun> runs, long elapsedMs);

  /**
   * Replies as {@link AbandonMethods#READ_IDS} does, with IDs whose events the replica has stored.
   */
  CompletableFuture<List<IdRun>> readRuns(AbandonMethods.IdRequest request);

  /**
   * Like {@link #saveRuns}, for IDs from a peer, which may overlap any others. It may run at the
   * same time as that method.
   */
  CompletableFuture<Void> saveCopiedRuns(int partition, List<IdRun> runs, long elapsedMs);

  /** Like {@link #readRuns}, for the IDs of {@link #saveCopiedRuns}. */
  CompletableFuture<List<IdRun>> readCopiedRuns(AbandonMethods.IdRequest request);
}
