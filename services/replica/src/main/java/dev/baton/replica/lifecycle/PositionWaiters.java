package dev.baton.replica.lifecycle;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.log.Position;
import dev.baton.replica.Shards;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The queries that wait for one replica to reach a position. Confined to the loop. */
final class PositionWaiters {
  private record Waiter(Position end, CompletableFuture<Void> reached) {}

  private final EventLoop loop;
  private final int partition;
  private final Predicate<Position> hasReached;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  PositionWaiters(EventLoop loop, int partition, Predicate<Position> hasReached) {
    this.loop = loop;
    this.partition = partition;
    this.hasReached = hasReached;
  }

  /** Completes {@code reached} as {@link Shards#awaitPosition} specifies. */
  void addWaiter(Position end, long timeoutMs, CompletableFuture<Void> reached) {
    Waiter waiter = new Waiter(end, reached);
    if (completeIfReached(waiter)) {
      return;
    }
    waiters.add(waiter);
    Cancellable timeout =
        loop.schedule(
            timeoutMs,
            () -> {
              waiters.remove(waiter);
              reached.completeExceptionally(
                  new UnavailableException(
                      "the replica of partition %d did not reach position %s within %d ms"
                          .formatted(partition, end, timeoutMs)));
            });
    reached.thenRun(timeout::cancel);
  }

  void completeReached() {
    waiters.removeIf(this::completeIfReached);
  }

  private boolean completeIfReached(Waiter waiter) {
    if (hasReached.test(waiter.end())) {
      waiter.reached().complete(null);
    }
    return waiter.reached().isDone();
  }
}
