package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import dev.baton.log.segment.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The chain of a partition's retained segments, in epoch order. Only the last may be pending.
 *
 * @param nextEpoch above every epoch that the route ever listed, so that none is reused
 */
public record Route(int partition, int nextEpoch, List<Segment> segments) {
  public Route {
    segments = List.copyOf(segments);
  }

  /** Returns the last segment that is not pending. */
  public Segment currentSegment() {
    return segments.get(segments.size() - (pendingSegment().isPresent() ? 2 : 1));
  }

  /** Returns the successor of a handoff in progress. */
  public Optional<Segment> pendingSegment() {
    return Optional.of(segments.getLast()).filter(Segment::isPending);
  }

  public boolean hasPending(SegmentId id) {
    return pendingSegment().filter(pending -> pending.id().equals(id)).isPresent();
  }

  /**
   * Returns this route with {@code successor}, which takes the next epoch, as its pending segment.
   */
  public Route withPending(Segment successor) {
    List<Segment> changed = new ArrayList<>(segments);
    changed.add(successor.withState(new SegmentState.Pending()));
    return new Route(partition, successor.id().epoch() + 1, changed);
  }

  public Route withoutPending() {
    return new Route(
        partition, nextEpoch, segments.stream().filter(segment -> !segment.isPending()).toList());
  }

  /**
   * Returns this route with its current segment sealed at {@code end}, then only {@code successor}.
   */
  public Route withSuccessor(Checkpoint end, Segment successor) {
    List<Segment> changed = new ArrayList<>(withoutPending().segments);
    Segment sealed = changed.removeLast();
    if (end.position().epoch() != sealed.id().epoch()) {
      throw new IllegalArgumentException(
          "end " + end.position() + " is not in segment " + sealed.id());
    }
    changed.add(sealed.withState(new SegmentState.Sealed(end)));
    changed.add(successor);
    return new Route(partition, successor.id().epoch() + 1, changed);
  }
}
