package dev.baton.controller.environment;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.controller.ClockNumbers;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.Tables;
import java.util.Map;

/**
 * The source of environment IDs. Events carry only the ID, so one that repeated after a restore
 * would disclose them. IDs therefore rise, and never lie below the clock.
 */
public record EnvironmentCounter(@JsonProperty("environment_count") int highestId) {
  static final Table<EnvironmentCounter> TABLE =
      new Table<>("environment-counter", EnvironmentCounter.class, 0);
  static final EnvironmentCounter INITIAL = new EnvironmentCounter(0);

  /** Exceeds the lead over the clock that creating environments in bulk can give. */
  private static final int IDS_SKIPPED_BY_RESTORE = 1_000_000;

  /** Returns {@code image} with a counter above the IDs that may have been issued after it. */
  public static MetadataImage skipLostIds(MetadataImage image, long wallClockMs) {
    EnvironmentCounter stored = image.readTable(TABLE).getOrDefault(Tables.SINGLETON_KEY, INITIAL);
    int highestId =
        stored.computeNextId(FeatureGate.ALL_ENABLED, wallClockMs) + IDS_SKIPPED_BY_RESTORE;
    return image.replaceTable(
        TABLE, Map.of(Tables.SINGLETON_KEY, new EnvironmentCounter(highestId)));
  }

  /** Release 0.1.0 needs dense IDs. */
  int computeNextId(FeatureGate features, long wallClockMs) {
    return features.isEnabled(Feature.METADATA_IDENTITY)
        ? ClockNumbers.computeNext(highestId + 1, wallClockMs)
        : highestId + 1;
  }
}
