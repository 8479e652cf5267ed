package dev.baton.replica.file;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sizes that the blocks of one data file keep after its pending rewrites. A block whose size
 * would still fall is left out, because an erasure for a temporary size is permanent. Thread-safe.
 */
final class SettledBlocks {
  /** The size that the rows of a block from {@code firstSequence} on have as a block. */
  private record Suffix(long firstSequence, long sizeBytes) {}

  private final DataFile file;

  /** By environment ID: the block in which its start lies. */
  private final Map<Integer, Suffix> suffixes = new ConcurrentHashMap<>();

  /**
   * By environment ID: the share of its size that a merge would leave, if the disk is too full for
   * one.
   */
  private final Map<Integer, Double> mergedShares = new ConcurrentHashMap<>();

  /** Null until a size limit needs it. */
  private volatile @Nullable Boolean isMerged;

  SettledBlocks(DataFile file) {
    this.file = file;
  }

  /** Returns whether a measurement has found batches that a flush only copied. Reads nothing. */
  boolean isKnownToBeUnmerged() {
    return Boolean.FALSE.equals(isMerged);
  }

  /** Notes that a merge wrote the file, so that blocks which it cannot merge count as they are. */
  synchronized void markMerged() {
    isMerged = true;
  }

  /** Merges the blocks in memory, and from then on counts them with the resulting size. */
  void measureMerge() {
    for (int id : file.listEnvironmentIds().toArray()) {
      long mergedBytes =
          FileMerger.measureMergedBytes(
              file.listBlocks(BlockFilter.ofEnvironment(id), EventFilter.ALL));
      mergedShares.put(id, Math.min(1, (double) mergedBytes / file.measureBytes(id, 0)));
    }
    markMerged();
  }

  /** Applies the result of {@link #measureMerge} to some of an environment's stored bytes. */
  long scaleBytes(int environmentId, long storedBytes) {
    return (long) (mergedShares.getOrDefault(environmentId, 1.0) * storedBytes);
  }

  /** Returns whether the environment's blocks need neither a merge nor a dataset's erasure. */
  boolean isSettled(int environmentId, EventFilter kept) {
    EventFilter deletions = new EventFilter(0, Long.MAX_VALUE, kept.simplifyFrom(0).datasetEnds());
    return checkMerged() && file.isKnownToPass(environmentId, deletions);
  }

  /** Returns the environment's blocks that end after {@code fromSequence}, with their sizes. */
  SequencedMap<IndexEntry, Long> measureBlocks(int environmentId, long fromSequence) {
    SequencedMap<IndexEntry, Long> sizes = new LinkedHashMap<>();
    long previousEnd = file.info().content().firstSequence();
    for (IndexEntry block : file.readIndex(environmentId)) {
      if (previousEnd >= fromSequence) {
        sizes.put(block, block.sizeBytes());
      } else if (block.endSequence() > fromSequence) {
        sizes.put(block, findSuffix(environmentId, fromSequence).map(Suffix::sizeBytes).orElse(0L));
      }
      previousEnd = block.endSequence();
    }
    return sizes;
  }

  /** Returns the sum of {@link #measureBlocks}. It reads an index only for a start in the file. */
  long measureBytes(int environmentId, long fromSequence) {
    return containsStart(fromSequence)
        ? measureBlocks(environmentId, fromSequence).values().stream().reduce(0L, Long::sum)
        : file.measureBytes(environmentId, fromSequence);
  }

  /** Like {@link #measureBytes}, but a block that awaits {@link #measureSuffix} counts whole. */
  long estimateBytes(int environmentId, long fromSequence) {
    return findSuffix(environmentId, fromSequence).isPresent()
        ? measureBytes(environmentId, fromSequence)
        : file.measureBytes(environmentId, fromSequence);
  }

  /**
   * Measures the block in which {@code fromSequence} lies, which counts as empty until then. It may
   * encode that block.
   */
  void measureSuffix(int environmentId, long fromSequence) {
    if (containsStart(fromSequence) && findSuffix(environmentId, fromSequence).isEmpty()) {
      file.readIndex(environmentId).stream()
          .filter(block -> block.endSequence() > fromSequence)
          .findFirst()
          .map(block -> file.measureKeptBytes(block, EventFilter.ALL.raiseStart(fromSequence)))
          .ifPresent(sizeBytes -> suffixes.put(environmentId, new Suffix(fromSequence, sizeBytes)));
    }
  }

  private boolean containsStart(long sequence) {
    FileInfo.Content content = file.info().content();
    return content.firstSequence() < sequence && sequence < content.endSequence();
  }

  private Optional<Suffix> findSuffix(int environmentId, long fromSequence) {
    return Optional.ofNullable(suffixes.get(environmentId))
        .filter(suffix -> suffix.firstSequence() == fromSequence);
  }

  private synchronized boolean checkMerged() {
    Boolean result = isMerged;
    if (result == null) {
      result =
          file.info().content().level() > 0
              || file.listEnvironmentIds()
                  .mapToObj(id -> file.listBlocks(BlockFilter.ofEnvironment(id), EventFilter.ALL))
                  .noneMatch(FileMerger::wouldMerge);
      isMerged = result;
    }
    return result;
  }
}
