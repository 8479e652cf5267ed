package dev.baton.log.route;

import dev.baton.log.Checkpoint;
import java.util.List;

/** Where a segment is in its life cycle. */
public sealed interface SegmentState {
  /** Prepared as a successor; its predecessor's marker may or may not exist. */
  record Pending() implements SegmentState {}

  /** The route records no end yet. */
  record Open() implements SegmentState {}

  /** The next segment of the route continues from {@link #end}, which never changes. */
  sealed interface Ended extends SegmentState {
    Checkpoint end();
  }

  /** Ended by a marker or a fence, so the log cluster stores nothing after {@code end}. */
  record Sealed(Checkpoint end) implements Ended {}

  /**
   * Ended by its writer alone. Records that the log cluster stores after {@code end} do not count.
   */
  record Evacuated(Checkpoint end, String reason) implements Ended {}

  /**
   * An operator accepted the loss of its records. Readers reach {@code end} through gaps.
   *
   * @param lostRanges in offset order; empty if the whole segment is lost, as always below feature
   *     level 4
   */
  record Abandoned(Checkpoint end, List<LostRange> lostRanges) implements Ended {
    public static final String REASON = "an operator abandoned it";

    /** The end offset of a segment that was lost with its writer. */
    public static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    public Abandoned(Checkpoint end) {
      this(end, List.of());
    }
  }
}
