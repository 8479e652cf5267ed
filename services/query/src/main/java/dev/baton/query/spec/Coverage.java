package dev.baton.query.spec;

import dev.baton.log.Position;

/**
 * The prefix of one partition that an answer covers: the events below {@code sequence}, and the
 * positions below {@code (epoch, offset)}.
 *
 * @param stalenessMs every batch acked longer ago than this is in the prefix
 */
public record Coverage(int partition, int epoch, long offset, long sequence, long stalenessMs) {
  /** Returns whether this prefix contains {@code minimum}, a prefix of the same partition. */
  public boolean containsPrefix(Coverage minimum) {
    return sequence >= minimum.sequence && toPosition().compareTo(minimum.toPosition()) >= 0;
  }

  public Position toPosition() {
    return new Position(epoch, offset);
  }

  /** Returns the least prefix that contains both this one and {@code other}. */
  Coverage extendTo(Coverage other) {
    Coverage later = toPosition().compareTo(other.toPosition()) >= 0 ? this : other;
    return new Coverage(
        partition, later.epoch, later.offset, Math.max(sequence, other.sequence), 0);
  }
}
