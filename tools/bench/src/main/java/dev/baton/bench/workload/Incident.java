package dev.baton.bench.workload;

import java.time.Duration;

/**
 * One small environment surges while its users watch it, and another backfills old logs. Both last
 * until the end of the run. Shares are of the run's full rate.
 *
 * @param startSecond from the start of the load
 */
public record Incident(int startSecond) {
  // Sized by their base traffic, these have one partition on clusters of up to 1,024.
  public static final int SURGE_ENVIRONMENT_INDEX = 500;
  public static final int BACKFILL_ENVIRONMENT_INDEX = 600;

  public static final int RAMP_SECONDS = 10;
  public static final int USER_COUNT = 60;
  public static final int NEW_QUERIES_PER_SECOND = 20;
  public static final Duration REFRESH_INTERVAL = Duration.ofSeconds(15);
  public static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  static final int PANEL_COUNT = 12;
  static final Duration QUERY_RANGE = Duration.ofMinutes(30);
  static final Duration BACKFILL_AGE = Duration.ofDays(1);
  static final double BASE_SHARE = 0.7;
  static final double SURGE_SHARE = 0.2;
  static final double BACKFILL_SHARE = 0.1;

  /** Returns the share that the incident adds to an environment at its peak. */
  static double getAddedShare(int environmentIndex) {
    return switch (environmentIndex) {
      case SURGE_ENVIRONMENT_INDEX -> SURGE_SHARE;
      case BACKFILL_ENVIRONMENT_INDEX -> BACKFILL_SHARE;
      default -> 0;
    };
  }

  /** Returns a value that rises from 0 before the incident to 1 at its peak. */
  double computeIntensity(long elapsedNs) {
    return Math.clamp((elapsedNs / 1e9 - startSecond) / RAMP_SECONDS, 0, 1);
  }
}
