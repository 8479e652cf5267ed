package dev.baton.jobs.state;

/**
 * A moment in the history of the job state. A prefix of a data partition covers a horizon if it has
 * every batch that was acked before that moment.
 */
public record Watermark(long ruleSetVersion, long timeMs) {
  public static final Watermark START = new Watermark(0, 0);

  /** Returns the later of two horizons. */
  public Watermark advanceTo(Watermark other) {
    return new Watermark(
        Math.max(ruleSetVersion, other.ruleSetVersion), Math.max(timeMs, other.timeMs));
  }

  public boolean covers(Watermark other) {
    return equals(advanceTo(other));
  }
}
