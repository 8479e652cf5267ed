package dev.baton.log.write;

import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.log.format.RecordState;
import dev.baton.log.route.Route;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.state.PartitionState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * One attempt of a writer, running or stopped, to leave its log cluster without that cluster's
 * help. Confined to the context's loop.
 *
 * <ol>
 *   <li>Create a segment on the destination, while the writer continues.
 *   <li>Stop the writer, which fixes the end at what it has confirmed. Forwarders resend the rest.
 *   <li>Record that end and the new segment, and drop a pending successor. This is the commit
 *       point, and it fails if a takeover or a handoff has changed the route first.
 * </ol>
 */
public final class Evacuation {
  private Evacuation() {}

  /** Completes with the route's new current segment, which continues from the writer's state. */
  public static CompletableFuture<OpenSegment> evacuatePartition(
      WriterContext context, PartitionWriter writer, String destination, String reason) {
    SegmentId id = writer.segment().id();
    return replaceSegment(
        context,
        id,
        destination,
        _ -> {
          PartitionState state = writer.stopForEvacuation(id);
          context.retainedRecords().pinSegment(id);
          return new Transition(
              new SegmentState.Evacuated(state.checkpoint(), reason), state.stamp());
        });
  }

  /** How the old segment ends, and the state from which the new one starts. */
  record Transition(SegmentState.Ended ended, RecordState stamp) {}

  /**
   * Replaces the current segment {@code id} without a fence. {@code prepare} gets the new epoch.
   */
  static CompletableFuture<OpenSegment> replaceSegment(
      WriterContext context, SegmentId id, String destination, IntFunction<Transition> prepare) {
    return RouteUpdate.readRoute(context, id.partition())
        .thenComposeAsync(
            base -> {
              int epoch = base.value().nextEpoch();
              requireUnchanged(base.value(), id, epoch);
              return OpenSegment.createSegment(context, id.partition(), epoch, destination)
                  .thenCompose(next ->
                      next.closeOnFailure(
                          CompletableFuture.supplyAsync(() -> prepare.apply(epoch), context.loop())
                              .thenCompose(transition ->
                                  commitTransition(context, base, transition, next))));
            },
            context.loop());
  }

  private static CompletableFuture<OpenSegment> commitTransition(
      WriterContext context, Versioned<Route> base, Transition transition, OpenSegment next) {
    UnaryOperator<Route> change =
        route -> {
          if (route.currentSegment().equals(next.segment())) {
            return route;
          }
          requireUnchanged(route, base.value().currentSegment().id(), next.segment().id().epoch());
          return route.withSuccessor(transition.ended(), next.segment());
        };
    return next.appendStamp(transition.stamp())
        .thenComposeAsync(
            stamped ->
                RouteUpdate.updateRoute(context, base, List.of(), change).thenApply(_ -> stamped),
            context.loop());
  }

  private static void requireUnchanged(Route route, SegmentId currentId, int nextEpoch) {
    if (!route.currentSegment().id().equals(currentId) || route.nextEpoch() != nextEpoch) {
      throw new ConflictException(
          "the route changed while segment " + currentId + " was being replaced");
    }
  }
}
