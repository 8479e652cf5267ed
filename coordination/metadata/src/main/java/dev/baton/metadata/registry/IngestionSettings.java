package dev.baton.metadata.registry;

import org.jspecify.annotations.Nullable;

/**
 * How an environment takes events. It needs feature level 2.
 *
 * @param minPartitionCount the last width that the operator chose, below which it is not narrowed
 *     automatically
 * @param maxEventsPerSecond null means unlimited
 */
public record IngestionSettings(
    boolean autoPartition, int minPartitionCount, @Nullable Long maxEventsPerSecond) {
  public IngestionSettings withMinPartitionCount(int count) {
    return new IngestionSettings(autoPartition, count, maxEventsPerSecond);
  }
}
