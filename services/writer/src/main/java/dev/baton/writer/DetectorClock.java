package dev.baton.writer;

/**
 * The time by which a node's failure detection runs. It skips the node's own pauses, and slows down
 * while answered heartbeats are slow: overloaded nodes answer late, and takeovers would add to the
 * overload. A dead node answers nothing, so it does not delay its own detection.
 */
final class DetectorClock {
  static final long TICK_MS = 100;

  /** Up to this mean round trip the clock runs at full speed. */
  private static final double NORMAL_ROUND_TRIP_MS = 50;

  /** Limits the slowdown to twelvefold, and keeps a single late answer from causing any. */
  private static final long MAX_ROUND_TRIP_MS = 600;

  private static final double SMOOTHING_FACTOR = 0.05;
  private static final long MAX_STEP_MS = TICK_MS * 3 / 2;
  private static final long MIN_PAUSE_MS = 2_000;
  private static final long MAX_GRACE_MS = 10_000;

  private long lastTickMs;
  private long pauseEndMs = Long.MIN_VALUE;
  private long graceEndMs = Long.MIN_VALUE;
  private double meanRoundTripMs;

  DetectorClock(long nowMs) {
    lastTickMs = nowMs;
  }

  void recordRoundTrip(long roundTripMs) {
    meanRoundTripMs +=
        SMOOTHING_FACTOR * (Math.min(roundTripMs, MAX_ROUND_TRIP_MS) - meanRoundTripMs);
  }

  /** Returns by how much the clock advances with a tick at the monotonic time {@code nowMs}. */
  long recordTick(long nowMs) {
    long elapsedMs = nowMs - lastTickMs;
    lastTickMs = nowMs;
    if (elapsedMs >= MIN_PAUSE_MS) {
      pauseEndMs = nowMs;
      graceEndMs = Math.max(graceEndMs, nowMs + Math.min(elapsedMs / 3, MAX_GRACE_MS));
    }
    long stepMs = Math.min(elapsedMs, MAX_STEP_MS);
    return Math.round(stepMs / Math.max(1, meanRoundTripMs / NORMAL_ROUND_TRIP_MS));
  }

  /**
   * Returns whether a writer's silence does not count yet, because the backlog that follows a pause
   * delays heartbeats. That ends once it has answered a heartbeat sent after the pause.
   */
  boolean isInGracePeriod(long answeredHeartbeatSentMs) {
    return lastTickMs < graceEndMs && answeredHeartbeatSentMs < pauseEndMs;
  }
}
