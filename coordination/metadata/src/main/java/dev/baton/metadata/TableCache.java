package dev.baton.metadata;

import dev.baton.common.Cancellable;
import dev.baton.common.Versioned;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of a table that follows changes and stays readable without a quorum. Thread-safe.
 */
public final class TableCache<T> {
  private final Map<String, Versioned<T>> entries = new ConcurrentHashMap<>();
  private final List<Consumer<String>> listeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<Set<String>>> updateListeners = new ArrayList<>();
  private final Set<String> updatedKeys = new HashSet<>();
  private boolean isUpdating;
  private volatile long zxid;

  /** Returns a transaction ID up to which the cache has every change. */
  public long getZxid() {
    return zxid;
  }

  /** Only the store calls this, after it has applied the changes. */
  public void setZxid(long zxid) {
    this.zxid = zxid;
  }

  public Optional<Versioned<T>> getEntry(String key) {
    return Optional.ofNullable(entries.get(key));
  }

  public Optional<Versioned<T>> getEntry(int key) {
    return getEntry(Table.formatKey(key));
  }

  public Optional<T> getValue(String key) {
    return getEntry(key).map(Versioned::value);
  }

  public Optional<T> getValue(int key) {
    return getValue(Table.formatKey(key));
  }

  /** Returns a copy of all values, ordered by key as text. */
  public List<T> listValues() {
    return copyEntries().values().stream().map(Versioned::value).toList();
  }

  public SortedMap<String, Versioned<T>> copyEntries() {
    return new TreeMap<>(entries);
  }

  /**
   * Calls {@code listener} with each present key now, and with each key that is put or deleted from
   * now on. Intermediate values may be skipped. Calls never overlap, and must not block.
   */
  public synchronized Cancellable addListener(Consumer<String> listener) {
    listeners.add(listener);
    new TreeSet<>(entries.keySet()).forEach(listener);
    return () -> listeners.remove(listener);
  }

  /**
   * Like {@link #addListener}, but it passes the keys of a whole update at its end. Within an
   * update, changes are not in the order of their commits.
   */
  public synchronized void addUpdateListener(Consumer<Set<String>> listener) {
    updateListeners.add(listener);
    updatedKeys.addAll(entries.keySet());
    notifyUpdateListeners();
  }

  /** Makes all changes until {@link #finishUpdate} one update. Only the store calls this. */
  public synchronized void beginUpdate() {
    isUpdating = true;
  }

  public synchronized void finishUpdate() {
    isUpdating = false;
    notifyUpdateListeners();
  }

  /** Puts an entry, or deletes it if {@code entry} is null. Only the store calls this. */
  public synchronized void applyChange(String key, @Nullable Versioned<T> entry) {
    if (entry == null) {
      entries.remove(key);
    } else {
      entries.put(key, entry);
    }
    listeners.forEach(listener -> listener.accept(key));
    updatedKeys.add(key);
    notifyUpdateListeners();
  }

  private void notifyUpdateListeners() {
    if (!isUpdating && !updatedKeys.isEmpty()) {
      Set<String> keys = Set.copyOf(updatedKeys);
      updatedKeys.clear();
      updateListeners.forEach(listener -> listener.accept(keys));
    }
  }
}
