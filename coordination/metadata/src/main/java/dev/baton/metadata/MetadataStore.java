package dev.baton.metadata;

import dev.baton.common.Backoff;
import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.metadata.protocol.MetadataProtocol;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Linearizable tables with multi-entry compare-and-set. Thread-safe and non-blocking. Calls retry
 * through a leader election, and fail with {@code UnavailableException} after 5 s without a quorum.
 * Futures complete on the store's thread, which callers must not block.
 */
public interface MetadataStore {
  <T> CompletableFuture<Optional<Versioned<T>>> readEntry(Table<T> table, String key);

  default <T> CompletableFuture<Optional<Versioned<T>>> readEntry(Table<T> table, int key) {
    return readEntry(table, Table.formatKey(key));
  }

  /** Reads the entries of {@code keys}, in their order. Together they are not a snapshot. */
  default <T> CompletableFuture<List<Optional<Versioned<T>>>> readEntries(
      Table<T> table, List<String> keys) {
    return Futures.collectAll(keys.stream().map(key -> readEntry(table, key)).toList());
  }

  /** Reads every entry. Each is at least as new as this call; together they are not a snapshot. */
  <T> CompletableFuture<SortedMap<String, Versioned<T>>> readTable(Table<T> table);

  /**
   * Applies all {@code changes} or none, and returns the new version of every entry put. After
   * {@code ConflictException} none was applied. After {@code UnavailableException} they may have
   * been, or may still be while their expected versions hold.
   */
  CompletableFuture<Long> commit(List<Change> changes);

  /**
   * Completes with this process's one cache of {@code table} once it has loaded, however long that
   * takes.
   */
  <T> CompletableFuture<TableCache<T>> watchTable(Table<T> table);

  /** Returns whether a controller with a quorum has answered within about a second. */
  boolean isConnected();

  /** Returns whether the caches have every change that is over 3 s old. */
  boolean areCachesCurrent();

  /** Returns why the controllers refuse this process, for example after a restore. */
  default Optional<String> findRefusal() {
    return Optional.empty();
  }

  /** Returns whether the caches precede a restore, so that only a new process can continue. */
  default boolean requiresRestart() {
    return findRefusal()
        .filter(reason -> reason.endsWith(MetadataProtocol.RESTART_ADVICE))
        .isPresent();
  }

  /** Returns the time of the restore from which the caches descend, or 0. */
  default long getRestoreTimeMs() {
    return 0;
  }

  /**
   * Completes after a random delay. The store owns clock and randomness, so a simulation can too.
   */
  CompletableFuture<Void> awaitBackoff(Backoff backoff, int failureCount);

  /** Completes once every cache has all changes that were committed before this call. */
  CompletableFuture<Void> refreshCaches();

  /**
   * Stores {@code update} of the current value, and repeats that as {@link #commitPlanned} does.
   */
  default <T> CompletableFuture<Versioned<T>> updateEntry(
      Table<T> table, String key, Function<Optional<T>, T> update) {
    return commitPlanned(() ->
        readEntry(table, key)
            .thenApply(current -> {
              T value = update.apply(current.map(Versioned::value));
              long expectedVersion = current.map(Versioned::version).orElse(Versioned.ABSENT);
              return new CommitPlan<>(List.of(table.put(key, value, expectedVersion)), value);
            }));
  }

  /**
   * Commits the changes of {@code planner}, and completes with its result. After a conflict it
   * plans again, with a growing delay, and fails with {@code UnavailableException} after several
   * seconds.
   */
  default <T> CompletableFuture<Versioned<T>> commitPlanned(
      Supplier<CompletableFuture<CommitPlan<T>>> planner) {
    return new ConflictRetry<>(this, CommitGuard.getCurrent(), planner).runAttempt(1);
  }
}
