package dev.baton.controller.environment;

import dev.baton.common.InvalidInputException;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.EnvironmentLimits;
import dev.baton.metadata.registry.IngestionSettings;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code PATCH /admin/environments/NAME}. An absent field stays as it is, and null or 0
 * removes a limit.
 */
public final class EnvironmentPatch {
  private static final long MAX_RETENTION_SECONDS = Duration.ofDays(36_500).toSeconds();

  private @Nullable Long retentionSeconds;
  private @Nullable Long maxStoredBytes;
  private @Nullable Long maxEventsPerSecond;
  private @Nullable Boolean autoPartition;

  public void setRetentionSeconds(long seconds) {
    retentionSeconds = checkRange(seconds, MAX_RETENTION_SECONDS);
  }

  public void setMaxStoredBytes(long bytes) {
    maxStoredBytes = checkRange(bytes, Long.MAX_VALUE);
  }

  public void setMaxEventsPerSecond(long rate) {
    maxEventsPerSecond = checkRange(rate, Long.MAX_VALUE);
  }

  public void setAutoPartition(@Nullable Boolean isEnabled) {
    autoPartition = isEnabled;
  }

  Environment applyTo(Environment environment) {
    EnvironmentLimits limits = environment.resolveLimits();
    IngestionSettings ingestion = environment.resolveIngestion();
    return environment
        .withIngestion(
            new IngestionSettings(
                Objects.requireNonNullElse(autoPartition, ingestion.autoPartition()),
                ingestion.minPartitionCount(),
                selectLimit(maxEventsPerSecond, ingestion.maxEventsPerSecond())))
        .withLimits(
            new EnvironmentLimits(
                selectLimit(retentionSeconds, limits.retentionSeconds()),
                selectLimit(maxStoredBytes, limits.maxStoredBytes())));
  }

  private static @Nullable Long selectLimit(@Nullable Long requested, @Nullable Long current) {
    if (requested == null) {
      return current;
    }
    return requested == 0 ? null : requested;
  }

  private static long checkRange(long value, long maxValue) {
    if (value < 0 || value > maxValue) {
      throw new InvalidInputException(
          "%d must be from 1 to %d, or 0 for no limit".formatted(value, maxValue));
    }
    return value;
  }
}
