package dev.baton.metadata.registry;

import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One consumer's committed prefix of one partition.
 *
 * @param boundaries the latest epoch ends that it crossed, in epoch order, for the audit
 */
public record PartitionProgress(Checkpoint checkpoint, List<EpochBoundary> boundaries) {
  private static final int MAX_BOUNDARY_COUNT = 8;

  /** Returns the progress at {@code next}, after the consumer has also crossed {@code crossed}. */
  public PartitionProgress advanceTo(Checkpoint next, List<EpochBoundary> crossed) {
    SortedMap<Integer, EpochBoundary> byEpoch = new TreeMap<>();
    Stream.concat(boundaries.stream(), crossed.stream())
        .forEach(boundary -> byEpoch.put(boundary.epoch(), boundary));
    return new PartitionProgress(
        next,
        byEpoch.values().stream().skip(Math.max(0, byEpoch.size() - MAX_BOUNDARY_COUNT)).toList());
  }
}
