package dev.baton.jobs.state;

/**
 * Detects that the append times of one rule's results in one commit do not fit job time. Not
 * thread-safe.
 */
final class CommitTimes {
  /** A shorter burst is a burst wherever it is placed, and must still fire. */
  private static final int MIN_BACKLOG_SECONDS = 10;

  private final long widthSeconds;
  private final long maxAppendSecond;
  private long lastAppendSecond;
  private long elapsedSeconds;
  private long errorSeconds;

  /**
   * @param widthSeconds the job time during which the events arrived
   * @param lastAppendSecond of the partition's previous result, or 0 if unknown
   * @param maxAppendSecond a later one is in the future
   */
  CommitTimes(long widthSeconds, long lastAppendSecond, long maxAppendSecond) {
    this.widthSeconds = widthSeconds;
    this.lastAppendSecond = lastAppendSecond;
    this.maxAppendSecond = maxAppendSecond;
  }

  void addAppendSecond(long second) {
    errorSeconds =
        Math.max(errorSeconds, Math.max(lastAppendSecond - second, second - maxAppendSecond));
    // One jump of the clock, or one idle period, does not make a timely commit a backlog.
    elapsedSeconds += Math.clamp(second - lastAppendSecond, 0, 2);
    lastAppendSecond = second;
  }

  /** Returns by how much the events of a backlog may be misplaced, or 0. */
  long computeErrorSeconds() {
    // Slow clocks keep job time from advancing over an outage.
    long backlogSeconds = Math.max(widthSeconds, elapsedSeconds);
    return elapsedSeconds > MIN_BACKLOG_SECONDS && errorSeconds > WriterClocks.TOLERANCE_SECONDS
        ? Math.min(errorSeconds, backlogSeconds)
        : 0;
  }
}
