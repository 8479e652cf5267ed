package dev.baton.log.read;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.Tail;
import dev.baton.log.route.SegmentState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives one reader's readable end and its freshness from the writers' reports. */
final class TailTracker {
  private static final int MAX_UNREACHED_COUNT = 64;

  /** Longer than any append that was in flight when the reader's checkpoint was taken. */
  private static final long SHORT_LOG_PROOF_MS = 5_000;

  private final Position start;
  private final Deque<Tail> unreached = new ArrayDeque<>();
  private @Nullable Tail latest;
  private long firstReportMs;

  private long freshAsOfMs = ReadResult.NEVER_FRESH;

  TailTracker(Position start) {
    this.start = start;
  }

  Optional<Checkpoint> getConfirmed() {
    return Optional.ofNullable(latest).map(Tail::confirmed);
  }

  void addTail(Tail tail, long nowMs) {
    Position position = tail.confirmed().position();
    if (latest != null && position.compareTo(latest.confirmed().position()) <= 0) {
      return;
    }
    if (latest == null) {
      firstReportMs = nowMs;
    }
    latest = tail;
    if (position.compareTo(start) >= 0) {
      if (unreached.size() == MAX_UNREACHED_COUNT) {
        dropAlternateTails();
      }
      unreached.add(tail);
    }
  }

  /**
   * Returns an offset below which the records of {@code epoch} are confirmed; 0 if none is known.
   */
  long getEndOffset(int epoch) {
    List<Position> ends =
        latest == null ? List.of() : List.of(latest.previousEnd(), latest.confirmed().position());
    long endOffset = 0;
    for (Position end : ends) {
      if (end.epoch() == epoch && end.offset() != SegmentState.Abandoned.UNKNOWN_OFFSET) {
        endOffset = Math.max(endOffset, end.offset());
      }
    }
    return endOffset;
  }

  /** Returns whether the writer keeps appending below the position at which the reader started. */
  boolean isLogShorterThanStart() {
    return latest != null
        && latest.confirmed().position().compareTo(start) < 0
        && latest.freshAsOfMs() - firstReportMs > SHORT_LOG_PROOF_MS;
  }

  /** Returns the freshness of a reader that has reached {@code position}. */
  long updateFreshness(Position position) {
    while (!unreached.isEmpty()
        && unreached.getFirst().confirmed().position().compareTo(position) <= 0) {
      freshAsOfMs = Math.max(freshAsOfMs, unreached.removeFirst().freshAsOfMs());
    }
    return freshAsOfMs;
  }

  /** Keeps the oldest report, so that a reader that always lags still gains freshness. */
  private void dropAlternateTails() {
    for (int i = 0; i < MAX_UNREACHED_COUNT / 2; i++) {
      unreached.addLast(unreached.removeFirst());
      unreached.removeFirst();
    }
  }
}
