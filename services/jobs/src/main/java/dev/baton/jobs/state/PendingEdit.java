package dev.baton.jobs.state;

import dev.baton.jobs.rule.Rule;

/**
 * An edit that waits for the evaluations that were due before it. Needs version 4.
 *
 * @param previous the revision that runs meanwhile. The rule's group has the next one.
 * @param editSecond when the edit was saved
 * @param loggedSecond when it reached the job state
 */
record PendingEdit(Rule previous, long editSecond, long loggedSecond) {
  /** An edit normally takes effect sooner, and does not report the evaluations of that time. */
  static final int TOLERANCE_SECONDS = 10;

  private static final int TIMEOUT_SECONDS = 600;

  /**
   * Applies while the environment has deferred events, whose cost the edit may be meant to lower.
   */
  private static final int DEFERRED_TIMEOUT_SECONDS = 60;

  boolean isExpired(boolean hasDeferredEvents, long nowSecond) {
    return nowSecond - loggedSecond
        >= (hasDeferredEvents ? DEFERRED_TIMEOUT_SECONDS : TIMEOUT_SECONDS);
  }
}
