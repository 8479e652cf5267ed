package dev.baton.writer;

import dev.baton.log.state.PartitionState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Shares one writer's deduplication window among environments. An environment may hold {@link
 * #MAX_RATIO_TO_FREE} times the free IDs, so the largest is refused first, and leaves space for the
 * others. The window stores no environments, so their shares are estimated from a sample of the
 * batches that this writer has accepted. Confined to the host's loop.
 */
final class WindowShares {
  private static final int MAX_RATIO_TO_FREE = 4;

  /** The approximate number of samples on a node whose budget is used up. */
  private static final int SAMPLE_COUNT_PER_NODE = 16_384;

  /**
   * The IDs of earlier writers are attributed in proportion to the samples. This bound on the
   * factor keeps a new writer's first sender from being charged for all of them.
   */
  private static final int MAX_EXTRAPOLATION_FACTOR = 16;

  private static final long REPORT_DURATION_MS = 30_000;

  private record Sample(long index, int environmentId) {}

  private final PartitionState state;
  private final long batchesPerSample;
  private final RandomGenerator random;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private final Map<Integer, Integer> sampleCounts = new HashMap<>();
  private long maxIdCount = Long.MAX_VALUE / MAX_RATIO_TO_FREE;
  private int refusedEnvironmentId;
  private long reportEndMs = Long.MIN_VALUE;

  WindowShares(PartitionState state, long maxIdCountPerNode) {
    this.state = state;
    this.batchesPerSample = Math.ceilDiv(maxIdCountPerNode, SAMPLE_COUNT_PER_NODE);
    this.random = new SplittableRandom(state.window().endIndex());
  }

  /**
   * Sets the window's limit to {@code idCount}. A reduction leaves {@code reservedIdCount} free,
   * because its cause is another partition's window.
   */
  void setLimit(long idCount, long reservedIdCount) {
    maxIdCount =
        Math.max(idCount, Math.min(maxIdCount, state.window().idCount() + reservedIdCount));
  }

  /** Returns whether the environment may add a batch ID, and records a refusal. */
  boolean admitBatch(int environmentId) {
    while (!samples.isEmpty() && samples.element().index() < state.window().firstIndex()) {
      sampleCounts.computeIfPresent(
          samples.remove().environmentId(), (_, count) -> count > 1 ? count - 1 : null);
    }
    long idCount = state.window().idCount();
    long idsPerSample =
        Math.clamp(
            idCount / Math.max(1, samples.size()),
            batchesPerSample,
            MAX_EXTRAPOLATION_FACTOR * batchesPerSample);
    if (sampleCounts.getOrDefault(environmentId, 0) * idsPerSample
        < MAX_RATIO_TO_FREE * (maxIdCount - idCount)) {
      return true;
    }
    refusedEnvironmentId = environmentId;
    reportEndMs = state.stamp().logTimeMs() + REPORT_DURATION_MS;
    return false;
  }

  /** Charges a batch that the writer has accepted. */
  void chargeBatch(int environmentId) {
    if (random.nextLong(batchesPerSample) == 0) {
      samples.add(new Sample(state.window().endIndex(), environmentId));
      sampleCounts.merge(environmentId, 1, Integer::sum);
    }
  }

  /** Returns the environment ID of the latest refusal within {@link #REPORT_DURATION_MS}. */
  Optional<Integer> findRefusedEnvironment() {
    return state.stamp().logTimeMs() < reportEndMs
        ? Optional.of(refusedEnvironmentId)
        : Optional.empty();
  }
}
