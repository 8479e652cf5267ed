package dev.baton.log.map;

import dev.baton.log.BatchId;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Assigns equal hash ranges of an environment's batch IDs to partitions.
 *
 * @param version 0 for the partitions that the environment was created with
 * @param formerMaps the earlier versions whose batches may still be resent
 */
public record PartitionMap(long version, List<Integer> writePartitions, List<Former> formerMaps) {
  /** Below every version. */
  public static final long NO_VERSION = -1;

  /** The write partitions of one or more versions below {@code endVersion}. */
  public record Former(long endVersion, List<Integer> partitions) {}

  public static PartitionMap createInitial(List<Integer> partitions) {
    return new PartitionMap(0, partitions, List.of());
  }

  public int selectOwner(BatchId id) {
    return selectPartition(writePartitions, id);
  }

  /** Returns the other partitions that may have the batch. */
  public List<Integer> listFormerOwners(BatchId id) {
    int owner = selectOwner(id);
    return formerMaps.stream()
        .map(former -> selectPartition(former.partitions(), id))
        .filter(partition -> partition != owner)
        .distinct()
        .toList();
  }

  /** Returns the next map. Its version follows the clock, so it does not repeat after a restore. */
  public PartitionMap moveTo(List<Integer> partitions, long wallClockMs) {
    long nextVersion = Math.max(version + 1, wallClockMs);
    return new PartitionMap(
        nextVersion,
        partitions,
        Stream.concat(formerMaps.stream(), Stream.of(new Former(nextVersion, writePartitions)))
            .filter(former -> !former.partitions().equals(partitions))
            .toList());
  }

  /**
   * Each of {@code expired} must have been fenced on all its partitions for a deduplication window.
   */
  public PartitionMap removeFormerMaps(Collection<Former> expired) {
    return new PartitionMap(
        version,
        writePartitions,
        formerMaps.stream().filter(former -> !expired.contains(former)).toList());
  }

  private static int selectPartition(List<Integer> partitions, BatchId id) {
    // With the sum, each half of the ID stays uniformly distributed within a partition.
    return partitions.get((int) Math.unsignedMultiplyHigh(id.high() + id.low(), partitions.size()));
  }
}
