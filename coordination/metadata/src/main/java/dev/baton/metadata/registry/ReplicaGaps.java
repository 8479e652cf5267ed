package dev.baton.metadata.registry;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.baton.log.SequenceRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The gaps of a partition's replicas. Its writer must not take a batch in one for stored, and
 * queries omit {@code lost} and {@code replaced} also if a file has them. Only a range of {@code
 * lost} is added to {@code replaced}, so any version of this entry hides the first copy of every
 * batch that is resent after that range was lost.
 *
 * @param lost no query node has these events
 * @param undecided only {@code awaitedNodes} may have these events
 * @param replaced the first copies of batches whose resend a writer has admitted
 */
public record ReplicaGaps(
    List<SequenceRange> lost,
    List<SequenceRange> undecided,
    List<String> awaitedNodes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<SequenceRange> replaced) {
  public static final ReplicaGaps NONE = new ReplicaGaps(List.of(), List.of(), List.of());

  /** Keeps the entry below 300 KB, because every resend rewrites it. */
  public static final int MAX_REPLACED_RANGE_COUNT = 4_096;

  public ReplicaGaps(
      List<SequenceRange> lost, List<SequenceRange> undecided, List<String> awaitedNodes) {
    this(lost, undecided, awaitedNodes, List.of());
  }

  public boolean isBatchLost(long endSequence) {
    return containsBatch(lost, endSequence) || isBatchReplaced(endSequence);
  }

  public boolean isBatchUndecided(long endSequence) {
    return containsBatch(undecided, endSequence);
  }

  public boolean isBatchReplaced(long endSequence) {
    return containsBatch(replaced, endSequence);
  }

  /**
   * Adds {@code batch} to {@code replaced}, unless it is no longer lost, or the result would exceed
   * {@link #MAX_REPLACED_RANGE_COUNT}.
   */
  public ReplicaGaps addReplacedBatch(SequenceRange batch) {
    if (!containsBatch(lost, batch.endSequence())) {
      return this;
    }
    List<SequenceRange> ranges = new ArrayList<>();
    long firstSequence = batch.firstSequence();
    long endSequence = batch.endSequence();
    for (SequenceRange range : replaced) {
      if (range.endSequence() < batch.firstSequence()
          || range.firstSequence() > batch.endSequence()) {
        ranges.add(range);
      } else {
        firstSequence = Math.min(firstSequence, range.firstSequence());
        endSequence = Math.max(endSequence, range.endSequence());
      }
    }
    ranges.add(new SequenceRange(firstSequence, endSequence));
    return ranges.size() > MAX_REPLACED_RANGE_COUNT
        ? this
        : new ReplicaGaps(lost, undecided, awaitedNodes, List.copyOf(ranges));
  }

  /** A gap holds whole batches. */
  private static boolean containsBatch(List<SequenceRange> ranges, long endSequence) {
    return ranges.stream()
        .anyMatch(
            range -> range.firstSequence() < endSequence && endSequence <= range.endSequence());
  }
}
