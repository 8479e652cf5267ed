package dev.baton.replica;

import dev.baton.common.Backoff;
import dev.baton.common.Versioned;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.TableCache;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** One process's view of the metadata, whose caches can fall behind. */
public final class NodeMetadata implements MetadataStore {
  /** Runs before each commit, with its changes. */
  public volatile Consumer<List<Change>> commitListener = _ -> {};

  private final MetadataStore store;
  private final Map<String, CompletableFuture<?>> caches = new ConcurrentHashMap<>();
  private final Queue<Runnable> delayedChanges = new ConcurrentLinkedQueue<>();
  private volatile boolean isDelaying;

  NodeMetadata(MetadataStore store) {
    this.store = store;
  }

  /** Keeps changes from the caches until the next {@link #refreshCaches}. */
  public void delayChanges() {
    isDelaying = true;
  }

  @Override
  public CompletableFuture<Void> refreshCaches() {
    isDelaying = false;
    for (Runnable change = delayedChanges.poll(); change != null; change = delayedChanges.poll()) {
      change.run();
    }
    return store.refreshCaches();
  }

  @Override
  public boolean areCachesCurrent() {
    return !isDelaying;
  }

  @Override
  @SuppressWarnings("unchecked") // A table name has one value type.
  public <T> CompletableFuture<TableCache<T>> watchTable(Table<T> table) {
    return (CompletableFuture<TableCache<T>>)
        caches.computeIfAbsent(
            table.name(), _ -> store.watchTable(table).thenApply(this::followCache));
  }

  private <T> TableCache<T> followCache(TableCache<T> source) {
    TableCache<T> cache = new TableCache<>();
    source.addListener(key -> {
      Runnable change = () -> cache.applyChange(key, source.getEntry(key).orElse(null));
      if (isDelaying) {
        delayedChanges.add(change);
      } else {
        change.run();
      }
    });
    return cache;
  }

  @Override
  public CompletableFuture<Long> commit(List<Change> changes) {
    commitListener.accept(changes);
    return store.commit(changes);
  }

  @Override
  public <T> CompletableFuture<Optional<Versioned<T>>> readEntry(Table<T> table, String key) {
    return store.readEntry(table, key);
  }

  @Override
  public <T> CompletableFuture<SortedMap<String, Versioned<T>>> readTable(Table<T> table) {
    return store.readTable(table);
  }

  @Override
  public boolean isConnected() {
    return store.isConnected();
  }

  @Override
  public CompletableFuture<Void> awaitBackoff(Backoff backoff, int failureCount) {
    return store.awaitBackoff(backoff, failureCount);
  }
}
