package dev.baton.log.route;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.segment.SegmentId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a partition.
 *
 * @param writer the name of the ingest node that created the segment
 * @param copy present if a consumer still needed the segment after its log cluster failed
 */
public record Segment(
    SegmentId id,
    String logCluster,
    String writer,
    SegmentState state,
    @Nullable SegmentCopy copy) {
  /** The JSON form. The fields after {@code end} need feature level 2, and the last level 4. */
  record Stored(
      SegmentId id,
      String logCluster,
      String writer,
      boolean pending,
      @Nullable Checkpoint end,
      @Nullable String evacuationReason,
      @Nullable Boolean abandoned,
      @Nullable SegmentCopy copy,
      @Nullable List<LostRange> lostRanges) {
    SegmentState toState() {
      if (end == null) {
        return pending ? new SegmentState.Pending() : new SegmentState.Open();
      }
      if (Boolean.TRUE.equals(abandoned)) {
        return new SegmentState.Abandoned(end, Objects.requireNonNullElse(lostRanges, List.of()));
      }
      return evacuationReason == null
          ? new SegmentState.Sealed(end)
          : new SegmentState.Evacuated(end, evacuationReason);
    }
  }

  public static Segment ofOpen(SegmentId id, String logCluster, String writer) {
    return new Segment(id, logCluster, writer, new SegmentState.Open(), null);
  }

  public boolean isPending() {
    return state instanceof SegmentState.Pending;
  }

  public boolean isAbandoned() {
    return state instanceof SegmentState.Abandoned;
  }

  /** Returns the recorded end, or null while the segment is pending or open. */
  public @Nullable Checkpoint end() {
    return state instanceof SegmentState.Ended ended ? ended.end() : null;
  }

  /** Returns whether an operator gave up all records on the segment's own log cluster. */
  public boolean isWhollyAbandoned() {
    return isAbandoned() && listLostRanges().isEmpty();
  }

  /** Returns what an operator gave up of a segment whose other records are kept. */
  public List<LostRange> listLostRanges() {
    return state instanceof SegmentState.Abandoned abandoned ? abandoned.lostRanges() : List.of();
  }

  /** Returns the one of {@link #listLostRanges} that reaches the segment's end. */
  public Optional<LostRange> findLostSuffix() {
    return listLostRanges().stream().filter(range -> range.end().equals(end())).findFirst();
  }

  /** Returns where a reader at {@code offset} continues, if that record was given up. */
  public Optional<Checkpoint> findGapEnd(long offset) {
    return findNextGap(offset).filter(gap -> gap.firstOffset() <= offset).map(LostRange::end);
  }

  /** Returns the first range that ends above {@code offset}, was given up and is not copied. */
  public Optional<LostRange> findNextGap(long offset) {
    if (!(state instanceof SegmentState.Abandoned abandoned)) {
      return Optional.empty();
    }
    List<LostRange> ranges =
        isWhollyAbandoned() ? List.of(new LostRange(0, 0, abandoned.end())) : listLostRanges();
    return ranges.stream()
        .map(range ->
            copy != null && copy.containsOffset(range.end().position().offset())
                ? new LostRange(range.firstOffset(), range.firstSequence(), copy.start())
                : range)
        .filter(gap -> gap.end().position().offset() > Math.max(offset, gap.firstOffset()))
        .findFirst();
  }

  /**
   * Returns whether the route may record a copy, which replaces any other. Records that an operator
   * has given up are not copied.
   */
  public boolean acceptsCopy() {
    return end() != null && (copy != null || !isAbandoned());
  }

  /** Returns whether the segment or its copy is stored on the log cluster {@code name}. */
  public boolean isStoredOn(String name) {
    return logCluster.equals(name) || (copy != null && copy.logCluster().equals(name));
  }

  /**
   * Returns whether a reader at {@code position} needs the log cluster {@code name} for this
   * segment.
   */
  public boolean needsCluster(String name, Position position) {
    if (position.epoch() > id.epoch() || !isStoredOn(name)) {
      return false;
    }
    long offset = position.epoch() == id.epoch() ? position.offset() : 0;
    if (copy != null && (copy.logCluster().equals(name) || copy.containsOffset(offset))) {
      return copy.logCluster().equals(name);
    }
    return findGapEnd(offset)
        .map(next -> !next.equals(end()) && needsCluster(name, next.position()))
        .orElse(!isAbandoned() || offset < requireNonNull(end()).position().offset());
  }

  public Segment withState(SegmentState newState) {
    return new Segment(id, logCluster, writer, newState, copy);
  }

  public Segment withCopy(@Nullable SegmentCopy newCopy) {
    return new Segment(id, logCluster, writer, state, newCopy);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Segment fromStored(Stored stored) {
    return new Segment(
        stored.id(), stored.logCluster(), stored.writer(), stored.toState(), stored.copy());
  }

  @JsonValue
  Stored toStored() {
    return new Stored(
        id,
        logCluster,
        writer,
        isPending(),
        end(),
        state instanceof SegmentState.Evacuated evacuated ? evacuated.reason() : null,
        isAbandoned() ? true : null,
        copy,
        listLostRanges().isEmpty() ? null : listLostRanges());
  }
}
