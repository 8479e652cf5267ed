package dev.baton.log.write;

import dev.baton.common.Backoff;
import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.log.route.Guard;
import dev.baton.log.route.Route;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * One change of a route, repeated until its outcome is known. It completes once the route shows the
 * change, and fails only if a guard or the change itself refuses, after which no attempt can still
 * apply. A change that adds a segment is also guarded against the retirement of its log cluster.
 */
final class RouteUpdate {
  private static final Backoff BACKOFF = new Backoff(25, 100);

  private final WriterContext context;
  private final int partition;
  private final UnaryOperator<Route> change;
  private final List<Guard> guards;
  private final CompletableFuture<Versioned<Route>> result = new CompletableFuture<>();
  private int failureCount;

  private RouteUpdate(
      WriterContext context, int partition, List<Guard> guards, UnaryOperator<Route> change) {
    this.context = context;
    this.partition = partition;
    this.guards = guards;
    this.change = change;
  }

  /**
   * Applies {@code change} to {@code base}, or to the route that has replaced it.
   *
   * @param change returns its argument if that needs no change, and throws if it no longer applies
   */
  static CompletableFuture<Versioned<Route>> updateRoute(
      WriterContext context,
      Versioned<Route> base,
      List<Guard> guards,
      UnaryOperator<Route> change) {
    RouteUpdate update = new RouteUpdate(context, base.value().partition(), guards, change);
    update.applyChange(base);
    return update.result;
  }

  /** Reads a route linearizably; a partition that has none gets one without segments. */
  static CompletableFuture<Versioned<Route>> readRoute(WriterContext context, int partition) {
    return context
        .routes()
        .readRoute(partition)
        .thenApply(route ->
            route.orElse(new Versioned<>(new Route(partition, 1, List.of()), Versioned.ABSENT)));
  }

  /** Repeats {@link #readRoute} until it succeeds, and completes on the context's loop. */
  static CompletableFuture<Versioned<Route>> awaitRoute(WriterContext context, int partition) {
    CompletableFuture<Versioned<Route>> route = new CompletableFuture<>();
    retryRead(context, partition, 1, route);
    return route;
  }

  private static void retryRead(
      WriterContext context,
      int partition,
      int attemptNumber,
      CompletableFuture<Versioned<Route>> route) {
    context
        .loop()
        .onCompletion(
            readRoute(context, partition),
            route::complete,
            _ ->
                context
                    .loop()
                    .schedule(
                        BACKOFF.computeDelayMs(attemptNumber),
                        () -> retryRead(context, partition, attemptNumber + 1, route)));
  }

  private void applyChange(Versioned<Route> base) {
    Route changed;
    Set<Guard> conditions = new LinkedHashSet<>(guards);
    try {
      changed = change.apply(base.value());
      if (changed.nextEpoch() > base.value().nextEpoch()) {
        conditions.add(context.retirementGuards().apply(changed.segments().getLast().logCluster()));
      }
    } catch (RuntimeException refusal) {
      result.completeExceptionally(refusal);
      return;
    }
    if (changed.equals(base.value())) {
      result.complete(base);
      return;
    }
    context
        .loop()
        .onCompletion(
            context.routes().compareAndSet(changed, base.version(), List.copyOf(conditions)),
            version -> result.complete(new Versioned<>(changed, version)),
            failure ->
                context
                    .loop()
                    .schedule(
                        failure instanceof ConflictException
                            ? 0
                            : BACKOFF.computeDelayMs(++failureCount),
                        () -> resolveFailure(base.version(), failure)));
  }

  private void resolveFailure(long expectedVersion, Throwable failure) {
    awaitRoute(context, partition)
        .thenAccept(route -> {
          boolean hasGuardFailed =
              failure instanceof ConflictException && route.version() == expectedVersion;
          if (hasGuardFailed) {
            result.completeExceptionally(failure);
          } else {
            applyChange(route);
          }
        });
  }
}
