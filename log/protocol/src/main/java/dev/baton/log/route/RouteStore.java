package dev.baton.log.route;

import dev.baton.common.Versioned;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The routes of all partitions. Transient faults are {@code UnavailableException}. */
public interface RouteStore {
  /** Reads a route linearizably. */
  CompletableFuture<Optional<Versioned<Route>>> readRoute(int partition);

  /** Returns the last route that this process saw, which may be stale; works without a quorum. */
  Optional<Versioned<Route>> getCachedRoute(int partition);

  /**
   * Stores {@code route} and returns its new version, or fails with {@code ConflictException}
   * unless it has {@code expectedVersion} and all {@code guards} hold.
   */
  CompletableFuture<Long> compareAndSet(Route route, long expectedVersion, List<Guard> guards);
}
