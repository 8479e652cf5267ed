package dev.baton.metadata.registry;

import dev.baton.log.SequenceRange;
import java.util.List;

/**
 * The gaps of a partition's replicas. Its writer must not take a batch in one for stored.
 *
 * @param lost no query node has these events
 * @param undecided only {@code awaitedNodes} may have these events
 */
public record ReplicaGaps(
    List<SequenceRange> lost, List<SequenceRange> undecided, List<String> awaitedNodes) {
  public static final ReplicaGaps NONE = new ReplicaGaps(List.of(), List.of(), List.of());

  public boolean isBatchLost(long endSequence) {
    return containsBatch(lost, endSequence);
  }

  public boolean isBatchUndecided(long endSequence) {
    return containsBatch(undecided, endSequence);
  }

  /** A gap holds whole batches. */
  private static boolean containsBatch(List<SequenceRange> ranges, long endSequence) {
    return ranges.stream()
        .anyMatch(
            range -> range.firstSequence() < endSequence && endSequence <= range.endSequence());
  }
}
