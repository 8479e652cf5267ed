package dev.baton.log.write;

import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.log.Position;
import dev.baton.log.format.LogRecord;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.state.PartitionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to become a partition's writer without the help of its previous writer, if it had
 * one. Confined to the context's loop.
 *
 * <ol>
 *   <li>Read the route, and fence its current segment.
 *   <li>If that ends in a marker, acked or not, fence the successor too. Otherwise drop any pending
 *       successor.
 *   <li>Replay the log, and create a segment on the cluster of the last one fenced.
 *   <li>Record the ends and the new epoch, only if the route is still the one read before the
 *       fence, apart from old segments that were removed.
 * </ol>
 */
public final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  private final WriterContext context;

  private final Versioned<Route> base;
  private final LogReplay replay;

  private Takeover(WriterContext context, PartitionState state, Versioned<Route> base) {
    this.context = context;

    this.base = base;
    this.replay = new LogReplay(context, state);
  }

  /**
   * Completes with the route's new current segment, and with {@code state} at the end of its
   * predecessor.
   *
   * @param isStillNeeded is the last check before the fence, given the current segment
   */
  public static CompletableFuture<OpenSegment> takeOverPartition(
      WriterContext context,
      int partition,
      PartitionState state,
      Predicate<Segment> isStillNeeded) {
    return logStep(partition, "route read", RouteUpdate.readRoute(context, partition))
        .thenComposeAsync(
            route -> {
              if (!isStillNeeded.test(route.value().currentSegment())) {
                throw new ConflictException("partition " + partition + " has a writer");
              }
              return new Takeover(context, state, route).replaceWriter();
            },
            context.loop());
  }

  /**
   * Creates epoch 1 on {@code logCluster}, or fails with {@link ConflictException} if a route
   * exists.
   */
  public static CompletableFuture<OpenSegment> createPartition(
      WriterContext context, int partition, PartitionState state, String logCluster) {
    return RouteUpdate.readRoute(context, partition)
        .thenComposeAsync(
            route -> {
              if (route.version() != Versioned.ABSENT) {
                throw new ConflictException("partition " + partition + " has a route");
              }
              Takeover takeover = new Takeover(context, state, route);
              return takeover
                  .createSegment(logCluster)
                  .thenCompose(first ->
                      takeover.recordEpoch(
                          first, new Route(partition, 2, List.of(first.segment()))));
            },
            context.loop());
  }

  private CompletableFuture<OpenSegment> replaceWriter() {
    Route route = base.value();
    CompletableFuture<Route> recovered = recoverEnd(route);
    // Creation overlaps the fence, unless the cluster depends on whether the fence finds a marker.
    boolean isClusterKnown =
        route.segments().getLast().logCluster().equals(route.currentSegment().logCluster());
    CompletableFuture<OpenSegment> created =
        (isClusterKnown ? CompletableFuture.completedFuture(route) : recovered)
            .thenComposeAsync(
                known -> createSegment(known.currentSegment().logCluster()), context.loop());
    return recovered
        .whenComplete((_, failure) -> {
          if (failure != null) {
            created.thenAccept(unused -> unused.deleteUnlisted(context));
          }
        })
        .thenCompose(fenced ->
            created.thenComposeAsync(
                next ->
                    recordEpoch(
                        next, fenced.withSuccessor(replay.getRecoveredEnd(), next.segment())),
                context.loop()))
        .thenApplyAsync(
            next -> {
              replay.applyRecoveredState();
              return next;
            },
            context.loop());
  }

  /**
   * Fences and replays the log, and completes with a route whose current segment is the last one
   * begun.
   */
  private CompletableFuture<Route> recoverEnd(Route route) {
    Segment segment = route.currentSegment();
    return context
        .stores()
        .getStore(segment.logCluster())
        .thenCompose(store -> logStep(route.partition(), "fence", store.fenceSegment(segment.id())))
        .thenCompose(endOffset ->
            replay
                .readLastRecord(segment, endOffset)
                .thenComposeAsync(
                    last ->
                        continueAfter(route, new Position(segment.id().epoch(), endOffset), last),
                    context.loop()));
  }

  private CompletableFuture<Route> continueAfter(Route route, Position end, LogRecord last) {
    if (last instanceof LogRecord.Marker marker) {
      if (!route.hasPending(marker.successor().id())) {
        throw createConflictException();
      }
      return recoverEnd(route.withSuccessor(marker.stamp().toCheckpoint(end), marker.successor()));
    }
    return logStep(route.partition(), "replay", replay.recoverState(route, end, last))
        .thenApply(_ -> route);
  }

  private CompletableFuture<OpenSegment> createSegment(String logCluster) {
    Route route = base.value();
    return logStep(
        route.partition(),
        "segment creation",
        OpenSegment.createSegment(context, route.partition(), route.nextEpoch(), logCluster));
  }

  private CompletableFuture<OpenSegment> recordEpoch(OpenSegment next, Route replacement) {
    return next.closeOnFailure(replaceRoute(replacement)).thenApply(_ -> next);
  }

  private CompletableFuture<Versioned<Route>> replaceRoute(Route replacement) {
    return RouteUpdate.updateRoute(
        context,
        base,
        List.of(),
        route -> {
          if (isBaseOrTrimmedBase(route)) {
            int firstEpoch =
                route.segments().isEmpty() ? 0 : route.segments().getFirst().id().epoch();
            return replacement.withSegments(
                replacement.segments().stream()
                    .filter(segment -> segment.id().epoch() >= firstEpoch)
                    .toList());
          }
          if (route.currentSegment().equals(replacement.currentSegment())) {
            return route;
          }
          throw createConflictException();
        });
  }

  /** A new controller leader removes old segments just when the takeovers run. */
  private boolean isBaseOrTrimmedBase(Route route) {
    List<Segment> segments = base.value().segments();
    int removedCount = segments.size() - route.segments().size();
    return route.nextEpoch() == base.value().nextEpoch()
        && removedCount >= 0
        && segments.subList(removedCount, segments.size()).equals(route.segments());
  }

  private static <T> CompletableFuture<T> logStep(
      int partition, String stepName, CompletableFuture<T> step) {
    LOG.debug("Partition {}: {} started", partition, stepName);
    return step.whenComplete((_, failure) ->
        LOG.debug(
            "Partition {}: {} {}", partition, stepName, failure == null ? "succeeded" : "failed"));
  }

  private ConflictException createConflictException() {
    return new ConflictException(
        "the route of partition " + base.value().partition() + " changed during the takeover");
  }
}
