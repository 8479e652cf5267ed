package dev.baton.metadata;

import dev.baton.common.Backoff;
import dev.baton.common.Versioned;
import dev.baton.log.simulation.SimulatedNetwork;
import dev.baton.log.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** A metadata store behind the simulated network: outcomes may be unknown, and caches lag. */
public final class SimulatedMetadata {
  /** The store's name on the network. */
  public static final String HOST = "metadata";

  /** The source of cache updates, so that a test can cut them off while calls still work. */
  public static final String WATCH_HOST = "metadata-watch";

  private static final long TIMEOUT_MS = 5_000;
  private static final long WATCH_RETRY_MS = 500;
  private static final Backoff REFRESH_POLLS = new Backoff(10, 10);

  private final SimulatedNetwork network;
  private final InMemoryMetadataStore store = new InMemoryMetadataStore();
  private long commitReplyDelayMs;

  public SimulatedMetadata(SimulatedNetwork network) {
    this.network = network;
  }

  public void setCommitReplyDelayMs(long delayMs) {
    commitReplyDelayMs = delayMs;
  }

  /** Returns the true contents, without the network. */
  public InMemoryMetadataStore store() {
    return store;
  }

  /** Returns a client whose caches load at once, and follow changes through the network. */
  public MetadataStore connect(SimulatedProcess process) {
    return new Client(process);
  }

  private final class Client implements MetadataStore {
    private final SimulatedProcess process;
    private final Map<String, Watch<?>> watches = new HashMap<>();

    Client(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public <T> CompletableFuture<Optional<Versioned<T>>> readEntry(Table<T> table, String key) {
      return network.call(process, HOST, TIMEOUT_MS, () -> store.readEntry(table, key));
    }

    @Override
    public <T> CompletableFuture<SortedMap<String, Versioned<T>>> readTable(Table<T> table) {
      return network.call(process, HOST, TIMEOUT_MS, () -> store.readTable(table));
    }

    @Override
    public CompletableFuture<Void> refreshCaches() {
      return network
          .call(process, HOST, TIMEOUT_MS, () -> CompletableFuture.completedFuture(true))
          .thenCompose(_ ->
              watches.values().stream().allMatch(Watch::isCurrent)
                  ? CompletableFuture.allOf()
                  : awaitBackoff(REFRESH_POLLS, 1).thenCompose(_ -> refreshCaches()));
    }

    @Override
    public CompletableFuture<Void> awaitBackoff(Backoff backoff, int failureCount) {
      CompletableFuture<Void> elapsed = new CompletableFuture<>();
      process.schedule(backoff.computeDelayMs(failureCount), () -> elapsed.complete(null));
      return elapsed;
    }

    @Override
    public boolean areCachesCurrent() {
      return true;
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    @Override
    public CompletableFuture<Long> commit(List<Change> changes) {
      CompletableFuture<Long> reply =
          network.callWithDuplicates(process, HOST, TIMEOUT_MS, () -> store.commit(changes));
      return commitReplyDelayMs == 0
          ? reply
          : reply.thenApplyAsync(
              version -> version, task -> process.schedule(commitReplyDelayMs, task));
    }

    @Override
    @SuppressWarnings("unchecked") // A table name has one value type.
    public <T> CompletableFuture<TableCache<T>> watchTable(Table<T> table) {
      return CompletableFuture.completedFuture(
          (TableCache<T>)
              watches.computeIfAbsent(
                      table.name(), _ -> new Watch<>(process, store.watchTable(table).join()))
                  .cache);
    }
  }

  private final class Watch<T> {
    final TableCache<T> cache = new TableCache<>();
    private final SimulatedProcess process;
    private final TableCache<T> source;
    private boolean isLoaded;

    Watch(SimulatedProcess process, TableCache<T> source) {
      this.process = process;
      this.source = source;
      source.addListener(this::sendEntry);
      isLoaded = true;
    }

    boolean isCurrent() {
      return Set.copyOf(cache.listValues()).equals(Set.copyOf(source.listValues()));
    }

    private void sendEntry(String key) {
      Optional<Versioned<T>> entry = source.getEntry(key);
      if (!isLoaded) {
        cache.applyChange(key, entry.orElse(null));
      } else if (!process.isCrashed()) {
        boolean isDelivered =
            network.sendMessage(
                WATCH_HOST,
                process.name(),
                () -> process.execute(() -> cache.applyChange(key, entry.orElse(null))));
        if (isDelivered) {
          return;
        }
        process.schedule(
            WATCH_RETRY_MS,
            () -> {
              if (source.getEntry(key).equals(entry) && !cache.getEntry(key).equals(entry)) {
                sendEntry(key);
              }
            });
      }
    }
  }
}
