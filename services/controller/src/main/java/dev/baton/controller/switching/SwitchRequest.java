package dev.baton.controller.switching;

import dev.baton.common.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request for a switch.
 *
 * @param partitions the data partitions to move; by default all
 * @param dryRun only runs the preflight
 */
public record SwitchRequest(
    String target,
    @Nullable List<Integer> partitions,
    @Nullable Integer maxWaveSize,
    long waveIntervalMs,
    boolean dryRun) {
  private static final long MAX_WAVE_INTERVAL_MS = Duration.ofDays(30).toMillis();

  public SwitchRequest {
    if (target == null) {
      throw new InvalidInputException("target is required");
    }
    target = target.toLowerCase(Locale.ROOT);
    if (maxWaveSize != null && maxWaveSize < 1) {
      throw new InvalidInputException("max_wave_size " + maxWaveSize + " must be at least 1");
    }
    if (waveIntervalMs < 0 || waveIntervalMs > MAX_WAVE_INTERVAL_MS) {
      throw new InvalidInputException(
          "wave_interval_ms %d is not between 0 and %d"
              .formatted(waveIntervalMs, MAX_WAVE_INTERVAL_MS));
    }
  }
}
