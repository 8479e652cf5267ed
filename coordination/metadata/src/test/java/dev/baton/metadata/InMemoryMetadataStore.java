package dev.baton.metadata;

import dev.baton.common.Backoff;
import dev.baton.common.ConflictException;
import dev.baton.common.Json;
import dev.baton.common.Versioned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A metadata store without faults whose futures are complete when they are returned. */
public final class InMemoryMetadataStore implements MetadataStore {
  private final Map<String, SortedMap<String, Versioned<byte[]>>> tables = new HashMap<>();
  private final Map<String, TableCache<?>> caches = new HashMap<>();
  private long lastVersion;
  private volatile Optional<String> refusal = Optional.empty();
  private volatile boolean areCachesCurrent = true;
  private volatile long restoreTimeMs;

  public void setRestoreTimeMs(long timeMs) {
    restoreTimeMs = timeMs;
  }

  @Override
  public long getRestoreTimeMs() {
    return restoreTimeMs;
  }

  public void setCachesCurrent(boolean isCurrent) {
    areCachesCurrent = isCurrent;
  }

  @Override
  public boolean areCachesCurrent() {
    return areCachesCurrent;
  }

  public void setRefusal(String cause) {
    refusal = Optional.of(cause);
  }

  @Override
  public Optional<String> findRefusal() {
    return refusal;
  }

  @Override
  public synchronized <T> CompletableFuture<Optional<Versioned<T>>> readEntry(
      Table<T> table, String key) {
    return CompletableFuture.completedFuture(getCache(table).getEntry(key));
  }

  @Override
  public synchronized <T> CompletableFuture<SortedMap<String, Versioned<T>>> readTable(
      Table<T> table) {
    SortedMap<String, Versioned<T>> result = new TreeMap<>();
    getEntries(table)
        .keySet()
        .forEach(key -> getCache(table).getEntry(key).ifPresent(entry -> result.put(key, entry)));
    return CompletableFuture.completedFuture(result);
  }

  @Override
  public CompletableFuture<Void> refreshCaches() {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<Void> awaitBackoff(Backoff backoff, int failureCount) {
    return CompletableFuture.allOf();
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public synchronized CompletableFuture<Long> commit(List<Change> changes) {
    for (Change change : changes) {
      Versioned<byte[]> entry = getEntries(change.table()).get(change.key());
      if ((entry == null ? Versioned.ABSENT : entry.version()) != change.expectedVersion()) {
        return CompletableFuture.failedFuture(
            new ConflictException(change.table().name() + "/" + change.key() + " has changed"));
      }
    }
    long version = ++lastVersion;
    for (Change change : changes) {
      switch (change) {
        case Change.Put put ->
            getEntries(put.table()).put(put.key(), new Versioned<>(put.json(), version));
        case Change.Delete delete -> getEntries(delete.table()).remove(delete.key());
        case Change.Check _ -> {}
      }
    }
    changes.stream()
        .filter(change -> !(change instanceof Change.Check))
        .forEach(change -> refreshCache(change.table(), change.key()));
    changes.forEach(change -> getCache(change.table()).setZxid(version));
    return CompletableFuture.completedFuture(version);
  }

  @Override
  public synchronized <T> CompletableFuture<TableCache<T>> watchTable(Table<T> table) {
    return CompletableFuture.completedFuture(getCache(table));
  }

  private <T> void refreshCache(Table<T> table, String key) {
    Versioned<byte[]> entry = getEntries(table).get(key);
    getCache(table)
        .applyChange(
            key,
            entry == null
                ? null
                : new Versioned<>(Json.parse(entry.value(), table.valueType()), entry.version()));
  }

  private SortedMap<String, Versioned<byte[]>> getEntries(Table<?> table) {
    return tables.computeIfAbsent(table.name(), _ -> new TreeMap<>());
  }

  @SuppressWarnings("unchecked") // A table name has one value type.
  private <T> TableCache<T> getCache(Table<T> table) {
    return (TableCache<T>) caches.computeIfAbsent(table.name(), _ -> new TableCache<>());
  }
}
