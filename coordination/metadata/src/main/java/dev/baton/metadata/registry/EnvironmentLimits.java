package dev.baton.metadata.registry;

import org.jspecify.annotations.Nullable;

/**
 * How much of an environment the replicas keep. Null means unlimited.
 *
 * @param retentionSeconds counted from an event's arrival
 * @param maxStoredBytes for one copy of its events; each of its partitions has an equal share
 */
public record EnvironmentLimits(@Nullable Long retentionSeconds, @Nullable Long maxStoredBytes) {
  public static final EnvironmentLimits NONE = new EnvironmentLimits(null, null);
}
