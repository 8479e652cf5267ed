package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.segment.SegmentId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The chain of a partition's retained segments, in epoch order. Only the last may be pending.
 *
 * @param nextEpoch above every epoch that the route ever listed, so that none is reused
 * @param departure outlives the trimming of the segments; stored only from feature level 2
 */
public record Route(
    int partition, int nextEpoch, List<Segment> segments, @Nullable Departure departure) {
  public Route {
    segments = List.copyOf(segments);
  }

  public Route(int partition, int nextEpoch, List<Segment> segments) {
    this(partition, nextEpoch, segments, null);
  }

  public Optional<Segment> findSegment(SegmentId id) {
    return segments.stream().filter(segment -> segment.id().equals(id)).findFirst();
  }

  public boolean hasCopy(SegmentId id) {
    return segments.stream()
        .map(Segment::copy)
        .anyMatch(copy -> copy != null && copy.id().equals(id));
  }

  /** Returns the latest move between log clusters if a failure caused it. */
  public Optional<Departure> findEvacuation() {
    return Optional.ofNullable(departure).filter(latest -> latest.evacuationReason() != null);
  }

  /** Returns whether a reader at {@code position} needs the log cluster {@code name}. */
  public boolean needsCluster(String name, Position position) {
    return segments.stream().anyMatch(segment -> segment.needsCluster(name, position));
  }

  /** Returns the start of the segment after the last ended one that meets {@code condition}. */
  public Optional<Checkpoint> findStartAfter(Predicate<Segment> condition) {
    for (int index = segments.size() - 2; index >= 0; index--) {
      Checkpoint end = segments.get(index).end();
      if (end != null && condition.test(segments.get(index))) {
        return Optional.of(
            new Checkpoint(
                new Position(segments.get(index + 1).id().epoch(), 0),
                end.sequence(),
                end.checksum()));
      }
    }
    return Optional.empty();
  }

  /** Returns the nodes that may retain records of {@code first}: its writer and all later ones. */
  public List<String> listWritersFrom(Segment first) {
    return Stream.concat(
            Stream.of(first),
            segments.stream().filter(segment -> segment.id().epoch() > first.id().epoch()))
        .map(Segment::writer)
        .distinct()
        .toList();
  }

  public Route withSegments(List<Segment> newSegments) {
    return new Route(partition, nextEpoch, newSegments, departure);
  }

  /** Returns this route with {@code changed} in place of the segment with the same ID. */
  public Route withSegment(Segment changed) {
    return withSegments(
        segments.stream()
            .map(segment -> segment.id().equals(changed.id()) ? changed : segment)
            .toList());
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
    return new Route(partition, successor.id().epoch() + 1, changed, departure);
  }

  /** Returns this route with its next epoch left unused. */
  public Route skipEpoch() {
    return new Route(partition, nextEpoch + 1, segments, departure);
  }

  public Route withoutPending() {
    return withSegments(segments.stream().filter(segment -> !segment.isPending()).toList());
  }

  /**
   * Returns this route with its current segment sealed at {@code end}, then only {@code successor}.
   */
  public Route withSuccessor(Checkpoint end, Segment successor) {
    return withSuccessor(new SegmentState.Sealed(end), successor);
  }

  /** Returns this route with its current segment in {@code state}, then only {@code successor}. */
  public Route withSuccessor(SegmentState.Ended state, Segment successor) {
    List<Segment> changed = new ArrayList<>(withoutPending().segments);
    Segment ended = changed.removeLast();
    if (state.end().position().epoch() != ended.id().epoch()) {
      throw new IllegalArgumentException(
          "end " + state.end().position() + " is not in segment " + ended.id());
    }
    changed.add(ended.withState(state));
    changed.add(successor);
    String reason =
        switch (state) {
          case SegmentState.Sealed _ -> null;
          case SegmentState.Evacuated evacuated -> evacuated.reason();
          case SegmentState.Abandoned _ -> SegmentState.Abandoned.REASON;
        };
    return new Route(
        partition,
        Math.max(nextEpoch, successor.id().epoch() + 1),
        changed,
        ended.logCluster().equals(successor.logCluster())
            ? departure
            : new Departure(ended.logCluster(), ended.id().epoch(), reason));
  }
}
