package dev.baton.query.spec;

import dev.baton.log.Position;
import dev.baton.log.SequenceRange;
import dev.baton.replica.History;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of one partition that an answer covers: the events below {@code sequence}, and the
 * positions below {@code (epoch, offset)}.
 *
 * @param stalenessMs every batch acked longer ago than this is in the prefix
 * @param firstSequence the environment's events below it may have been dropped; null at feature
 *     level 1
 * @param gaps ranges of the prefix whose events are lost; null if there are none
 */
public record Coverage(
    int partition,
    int epoch,
    long offset,
    long sequence,
    long stalenessMs,
    @Nullable Long firstSequence,
    @Nullable List<SequenceRange> gaps) {
  public Coverage(int partition, int epoch, long offset, long sequence, long stalenessMs) {
    this(partition, epoch, offset, sequence, stalenessMs, null, null);
  }

  /** Returns whether each partition has the same start and gaps in both lists. */
  public static boolean haveSameHistories(List<Coverage> first, List<Coverage> second) {
    return collectHistories(first).equals(collectHistories(second));
  }

  /** Returns the known histories of {@code entries}, by partition. */
  public static Map<Integer, History> collectHistories(List<Coverage> entries) {
    Map<Integer, History> histories = new TreeMap<>();
    for (Coverage entry : entries) {
      if (entry.firstSequence != null) {
        histories.put(
            entry.partition,
            new History(entry.firstSequence, Objects.requireNonNullElse(entry.gaps, List.of())));
      }
    }
    return histories;
  }

  public Coverage withHistory(History history) {
    return new Coverage(
        partition,
        epoch,
        offset,
        sequence,
        stalenessMs,
        history.firstSequence(),
        history.gaps().isEmpty() ? null : history.gaps());
  }

  /** Returns only the end of the prefix, which a node of any feature level can parse. */
  Coverage withoutHistory() {
    return new Coverage(partition, epoch, offset, sequence, stalenessMs);
  }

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
