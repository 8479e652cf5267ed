package dev.baton.metadata.registry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenant.
 *
 * @param id positive and never reused
 * @param partitions fixed at creation, so that a repeated batch meets the same writer state
 */
public record Environment(
    int id,
    String name,
    List<Integer> partitions,
    List<ApiKey> keys,
    @Nullable EnvironmentLimits limits) {
  public Environment(int id, String name, List<Integer> partitions, List<ApiKey> keys) {
    this(id, name, partitions, keys, null);
  }

  public EnvironmentLimits resolveLimits() {
    return limits == null ? EnvironmentLimits.NONE : limits;
  }

  public Environment withKeys(List<ApiKey> newKeys) {
    return new Environment(id, name, partitions, newKeys, limits);
  }

  public Environment withLimits(EnvironmentLimits newLimits) {
    return new Environment(id, name, partitions, keys, newLimits);
  }
}
